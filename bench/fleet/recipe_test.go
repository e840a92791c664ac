package main

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// Published figures can be compared only while this holds.
func TestTheStandardLoadNeverChanges(t *testing.T) {
	r, hash := newRecipe(&options{rate: 50_000, producers: 6, seconds: 8, seed: 1, startMs: 1_800_000_000_000}), sha256.New()
	for s := range streamCount {
		for n := range r.count[s] {
			key, value := r.appendEvent(nil, s, n, r.ts(s, n))
			fmt.Fprintf(hash, "%d %s %s\n", r.due(s, n), key, value)
		}
	}
	if got := fmt.Sprintf("%x", hash.Sum(nil)); got != "468b7421e139089b6dc059cb853bdc3f684c5cf759488fc72294da4188591356" {
		t.Errorf("its hash is %s", got)
	}
}
