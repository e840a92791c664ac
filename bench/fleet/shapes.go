// The wide events of the fleet's load. The seed draws a few shapes for each stream from the fields of fields.go: which
// fields there are, in what order, which of them are optional, and whether there are spaces between them.

package main

import (
	"math/rand/v2"
	"slices"
	"strconv"
)

const (
	shapesOfAStream                 = 8
	leastEventBytes, mostEventBytes = 600, 1500
)

// An event is what the job reads from a wide event, with the state of the draws that make up the rest.
type event struct {
	id, impression uint64
	advertiser     int
	amount, ts     int64
	// Where the impression's or the bid's id starts in the JSON.
	keyAt int
	draws uint64
}

func (e *event) draw() uint64 {
	e.draws += idFactor
	return mix(e.draws)
}

// A filler writes one JSON value, of a length from least to most.
type filler struct {
	least, most int
	write       func(to []byte, e *event) []byte
}

type field struct {
	name string
	filler
	// The field is left out of this percentage of events.
	absent uint64
}

type shaper struct {
	random       *rand.Rand
	comma, colon string
}

// object gives the fields an order, which all its events keep.
func (s *shaper) object(fields []field) filler {
	fields = slices.Clone(fields)
	s.random.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
	least, most := s.bounds(fields)
	for i := range fields {
		fields[i].name = strconv.Quote(fields[i].name) + s.colon
	}
	return filler{least, most, func(to []byte, e *event) []byte {
		to = append(to, '{')
		separator := ""
		for i := range fields {
			if f := &fields[i]; f.absent == 0 || e.draw()%100 >= f.absent {
				to, separator = f.write(append(append(to, separator...), f.name...), e), s.comma
			}
		}
		return append(to, '}')
	}}
}

// bounds gives the least and the most bytes that an object of these fields can take.
func (s *shaper) bounds(fields []field) (least, most int) {
	least, most = len("{}")-len(s.comma), len("{}")
	for _, f := range fields {
		around := len(`""`) + len(f.name) + len(s.colon) + len(s.comma)
		if most += around + f.most; f.absent == 0 {
			least += around + f.least
		}
	}
	return least, most
}

// sometimes makes a quarter of the fields that it is given optional.
func (s *shaper) sometimes(f field) field {
	if s.random.IntN(4) == 0 {
		f.absent = 10 + s.random.Uint64N(70)
	}
	return f
}

// some makes an object of about three quarters of the fields.
func (s *shaper) some(fields ...field) filler {
	var kept []field
	for _, f := range fields {
		if s.random.IntN(4) > 0 {
			kept = append(kept, s.sometimes(f))
		}
	}
	return s.object(kept)
}

// drawShape adds fields to those that the job reads until no event can be too short, and none that could make one too long.
func drawShape(random *rand.Rand, of stream) filler {
	s := &shaper{random, ",", ":"}
	if random.IntN(4) == 0 {
		s.comma, s.colon = ", ", ": "
	}
	for {
		fields, others, wanted := billedFields(of), s.otherFields(), leastEventBytes+random.IntN(300)
		for _, i := range random.Perm(len(others)) {
			more := append(fields, s.sometimes(others[i]))
			if least, most := s.bounds(more); most <= mostEventBytes {
				if fields = more; least >= wanted {
					return s.object(fields)
				}
			}
		}
	}
}

type shapes [streamCount][shapesOfAStream]filler

func drawShapes(seed uint64) *shapes {
	all, random := &shapes{}, rand.New(rand.NewPCG(seed, 1))
	for s := range streamCount {
		for i := range all[s] {
			all[s][i] = drawShape(random, s)
		}
	}
	return all
}

// appendWideEvent is appendEvent for the fleet's load. A producer keeps to one shape, as one version of a server would.
func (r *recipe) appendWideEvent(value []byte, s stream, n, ts int64) (key, _ []byte) {
	e := event{id: r.id(s, n), ts: ts}
	e.impression, e.draws = e.id, mix(^e.id)
	if s == clicks {
		e.impression, _ = r.click(n)
	} else {
		e.advertiser, e.amount = r.terms(e.id)
	}
	value = r.shapes[s][mix(r.salt+uint64(n%r.producers))%shapesOfAStream].write(value, &e)
	return value[e.keyAt : e.keyAt+uuidLength], value
}
