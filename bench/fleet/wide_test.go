package main

import (
	"bytes"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"testing"
	"time"
)

func TestAWideEventOfAnySeedIsJSONOfTheRightSizeWithItsTermsAndKey(t *testing.T) {
	uuid := regexp.MustCompile(`^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`)
	for seed := range uint64(40) {
		o := fleetLoad()
		o.seed, o.producers = seed, 100
		r := newRecipe(o)
		for s := range streamCount {
			for n := range int64(300) {
				key, value := r.appendEvent(nil, s, n, r.ts(s, n))
				e, wanted := readEvent(value), r.id(s, n)
				advertiser, amount := r.terms(wanted)
				if s == clicks {
					wanted, _ = r.click(n)
				}
				id, parsed := r.parseID(key)
				if len(value) < leastEventBytes || len(value) > mostEventBytes || !uuid.Match(key) || !parsed || id != wanted || e.ts != r.ts(s, n) ||
					s != bids && !bytes.Equal(key, e.impressionID) || s != clicks && e.advertiser != advertiser || s == impressions && e.amount != amount {
					t.Fatalf("with seed %d, these %d bytes are wrong, or their key %s: %s", seed, len(value), key, value)
				}
				if late := r.parseEvent(value); late.ts != e.ts || !bytes.Equal(late.impressionID, e.impressionID) || r.isClick(&late, n) != (s == clicks) {
					t.Fatalf("the judge misreads %s", value)
				}
			}
		}
	}
}

// fieldsOf gives the names of an object's fields in their order, and whether any is an object.
func fieldsOf(value []byte) (names string, isNested bool) {
	decoder := json.NewDecoder(bytes.NewReader(value))
	for decoder.Token(); decoder.More(); {
		name, _ := decoder.Token()
		var inner json.RawMessage
		decoder.Decode(&inner)
		names, isNested = names+" "+name.(string), isNested || inner[0] == '{'
	}
	return names, isNested
}

func TestShapesVaryWithTheEventTheProducerAndTheSeed(t *testing.T) {
	seedOf := map[string]uint64{}
	for seed := range uint64(3) {
		o := fleetLoad()
		o.seed, o.producers = seed, 100
		r, layouts, nested := newRecipe(o), map[string]bool{}, 0
		for n := range int64(1000) {
			_, value := r.appendEvent(nil, impressions, n, o.startMs)
			names, isNested := fieldsOf(value)
			if earlier, seen := seedOf[names]; seen && earlier != seed {
				t.Fatalf("two seeds have the fields%s", names)
			} else if seedOf[names], layouts[names] = seed, true; isNested {
				nested++
			}
		}
		if len(layouts) < 3*shapesOfAStream || nested < 500 {
			t.Errorf("seed %d has %d layouts, and %d nested events in 1,000", seed, len(layouts), nested)
		}
	}
}

func TestAChangingAdvertiserTakesTwoFifthsAndTheRestReachTheLast(t *testing.T) {
	o := fleetLoad()
	o.rate, o.seconds = 20_000, 60
	r, wasHot, last := newRecipe(o), map[int]bool{}, 0
	for period := range time.Duration(3) {
		from, to, counts := r.dueBefore(bids, period*hotPeriod), r.dueBefore(bids, (period+1)*hotPeriod), map[int]int64{}
		for n := from; n < to; n++ {
			advertiser, _ := r.terms(r.id(bids, n))
			counts[advertiser]++
			last = max(last, advertiser)
		}
		hot := slices.MaxFunc(slices.Collect(maps.Keys(counts)), func(a, b int) int { return int(counts[a] - counts[b]) })
		if share := float64(counts[hot]) / float64(to-from); share < 0.39 || share > 0.41 || wasHot[hot] {
			t.Errorf("in period %d, advertiser %d has %v", period, hot, share)
		}
		wasHot[hot] = true
	}
	if last < 199_000 || last >= fleetAdvertisers {
		t.Errorf("the last advertiser is %d", last)
	}
}
