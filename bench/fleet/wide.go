// How the fleet's load differs from the standard one in what the job reads: its ids and its advertisers.

package main

import (
	"encoding/json"
	"math"
	"slices"
	"time"
)

const (
	uuidLength       = 36
	fleetAdvertisers = 200_000
	hotPercent       = 40
	// Another advertiser becomes the hot one this often.
	hotPeriod = 20 * time.Second
)

// zipfSpan is the integral of the Zipf law over all advertisers, but for a constant factor.
var zipfSpan = 1 - math.Pow(fleetAdvertisers+1, 1-zipfExponent)

// fleetAdvertiser gives the advertiser of a bid or an impression.
func (r *recipe) fleetAdvertiser(id uint64) int {
	draw := mix(mix(id))
	if draw%100 < hotPercent {
		place := id*idInverse - r.salt
		period := r.due(stream(place>>48), int64(place&(1<<48-1))) / hotPeriod
		return int(mix(r.salt+uint64(period)) % fleetAdvertisers)
	}
	// The inverse of the law's integral is the power of -10. The conversion forbids a fused multiply-add, so that all machines agree.
	x := 1 - float64(float64(draw>>11)/(1<<53)*zipfSpan)
	fifth := x * x * x * x * x
	return min(int(1/(fifth*fifth)), fleetAdvertisers) - 1
}

// appendUUID spells an id as a version 4 UUID, whose other digits follow from the id.
func appendUUID(to []byte, id uint64) []byte {
	var ownDigits, otherDigits [idLength]byte
	own, other := appendID(ownDigits[:0], id), appendID(otherDigits[:0], mix(id+1))
	to = append(append(append(to, own[:8]...), '-'), own[8:12]...)
	to = append(append(to, "-4"...), other[:3]...)
	to = append(append(to, '-', "89ab"[other[3]&3]), other[4:7]...)
	return append(append(append(to, '-'), own[12:]...), other[8:]...)
}

// parseID reads an id as this load spells it.
func (r *recipe) parseID(text []byte) (id uint64, ok bool) {
	if r.shapes == nil {
		return parseID(text)
	} else if len(text) != uuidLength {
		return 0, false
	}
	var spelled [uuidLength]byte
	id, _ = parseID(append(append(append(spelled[:0], text[:8]...), text[9:13]...), text[24:28]...))
	return id, slices.Equal(text, appendUUID(spelled[:0], id))
}

// parseEvent reads the ids and the ts of an input. It is slow for wide events, and needed only for those that were late.
func (r *recipe) parseEvent(value []byte) row {
	if r.binary != nil && len(value) > 0 && value[0] == 0 {
		return r.binary.parse(value)
	} else if r.shapes == nil {
		return parseRow(value)
	}
	var read struct {
		Click      string `json:"click_id"`
		Impression string `json:"impression_id"`
		Ts         int64  `json:"ts"`
	}
	if json.Unmarshal(value, &read) != nil {
		return parseRow(nil)
	}
	return row{clickID: []byte(read.Click), impressionID: []byte(read.Impression), ts: read.Ts}
}
