package main

import (
	"bytes"
	"testing"
)

func TestABinaryEventHasTheKeyTheIDsAndTheTimeOfItsJSON(t *testing.T) {
	o := &options{rate: 100_000, seconds: 10, producers: 6, seed: 1}
	plain := newRecipe(o)
	for _, isProtobuf := range []bool{false, true} {
		r := newRecipe(o)
		r.binary = &binaryFormat{isProtobuf: isProtobuf}
		for _, s := range []stream{impressions, clicks} {
			for n := range int64(1000) {
				key, value := r.appendEvent(nil, s, n, 1_800_000_000_000+n)
				plainKey, plainValue := plain.appendEvent(nil, s, n, 1_800_000_000_000+n)
				got, want := r.parseEvent(value), plain.parseEvent(plainValue)
				if !bytes.Equal(key, plainKey) || !bytes.Equal(got.clickID, want.clickID) || !bytes.Equal(got.impressionID, want.impressionID) || got.ts != want.ts {
					t.Fatalf("%q is not %s", value, plainValue)
				}
			}
		}
	}
}
