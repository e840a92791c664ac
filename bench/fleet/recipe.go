// The load, as a pure function of the seed and an event's number. Senders need no shared state, and the judge
// works out the right answer to any click without remembering what was sent.

package main

import (
	"math"
	"strconv"
	"time"
)

// A stream is one of the three streams of events. Each numbers its events from 0, and sends them evenly spaced.
type stream int

const (
	bids stream = iota
	impressions
	clicks
	streamCount
	// neverSent numbers the impressions that unmatched clicks name.
	neverSent = streamCount
)

var (
	topics        = [streamCount]string{"bids", "impressions", "clicks"}
	percentOfLoad = [streamCount]int64{70, 28, 2}
	// There are 14 impressions for each click. Each delay has one of the 14 to itself, so no two clicks collide.
	clickDelaysMs = [14]int64{3, 5, 10, 20, 40, 80, 150, 300, 600, 1000, 1500, 2500, 4000, 6000}
)

const (
	advertisers   = 9000
	zipfExponent  = 1.1
	zipfTableBits = 20
	leastAmount   = 1_000
	amountRange   = 999_000
	// An id is a number times idFactor, which looks random and which idInverse undoes.
	idFactor  = 0x9e3779b97f4a7c15
	idInverse = 0xf1de83e19937733d
	idLength  = 16
)

type recipe struct {
	start    time.Time
	startMs  int64
	rate     int64
	salt     uint64
	count    [streamCount]int64
	zipf     []uint16 // Each advertiser fills a share of the table that is in proportion to its share of the load.
	zipfEnds [advertisers]int
	// How many clicks are sent during each of clickDelaysMs.
	clickLags [len(clickDelaysMs)]int64
	// A duplicate repeats the click this many before it. That one has the same producer, so their order is certain.
	duplicateLag int64
	producers    int64
	advertisers  int
	// Nil for JSON.
	binary *binaryFormat
	// The rest is for the fleet's load. The standard load has no shapes.
	shapes *shapes
	routineFaults
	firstBot int64
}

func newRecipe(o *options) *recipe {
	r := &recipe{start: time.UnixMilli(o.startMs), startMs: o.startMs, rate: o.rate, salt: mix(o.seed),
		producers: o.producers, advertisers: advertisers, routineFaults: o.routineFaults}
	for s := range streamCount {
		r.count[s] = r.dueBefore(s, time.Duration(o.seconds)*time.Second)
	}
	r.firstBot = r.count[clicks]
	r.count[clicks] += r.botsBefore(r.bots.to)
	for class, delay := range clickDelaysMs {
		r.clickLags[class] = r.dueBefore(clicks, time.Duration(delay)*time.Millisecond)
	}
	r.duplicateLag = (r.dueBefore(clicks, 200*time.Millisecond)/o.producers + 1) * o.producers

	if o.wide {
		r.shapes, r.advertisers = drawShapes(o.seed), fleetAdvertisers
		return r
	}
	var sums [advertisers]float64
	sum := 0.0
	for rank := range sums {
		sum += math.Pow(float64(rank+1), -zipfExponent)
		sums[rank] = sum
	}
	for rank := range sums {
		r.zipfEnds[rank] = int(sums[rank] / sum * (1 << zipfTableBits))
		for len(r.zipf) < r.zipfEnds[rank] {
			r.zipf = append(r.zipf, uint16(rank))
		}
	}
	return r
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// due is when an event is to be sent, counted from the start.
func (r *recipe) due(s stream, n int64) time.Duration {
	if s == clicks {
		n = r.realBeside(n)
	}
	return time.Duration(n*100_000_000/(r.rate*percentOfLoad[s])) * time.Microsecond
}

// dueBefore counts the stream's events that are due before the given time.
func (r *recipe) dueBefore(s stream, elapsed time.Duration) int64 {
	return (elapsed.Microseconds()*r.rate*percentOfLoad[s] + 99_999_999) / 100_000_000
}

func (r *recipe) ts(s stream, n int64) int64 { return r.startMs + r.due(s, n).Milliseconds() }

func (r *recipe) id(s stream, n int64) uint64 { return (r.salt + uint64(s)<<48 + uint64(n)) * idFactor }

// number is the inverse of id. It reports whether the id is one of this run's.
func (r *recipe) number(s stream, id uint64) (int64, bool) {
	n := id*idInverse - r.salt - uint64(s)<<48
	return int64(n), n < uint64(r.count[s])
}

// terms gives the advertiser of a bid or an impression, and its price or cpc.
func (r *recipe) terms(id uint64) (advertiser int, amount int64) {
	draw := mix(id)
	amount = leastAmount + int64(uint32(draw)%amountRange)
	if r.shapes != nil {
		return r.fleetAdvertiser(id), amount
	}
	return int(r.zipf[draw>>(64-zipfTableBits)]), amount
}

// An outcome is what becomes of a click.
type outcome uint8

const (
	unanswered outcome = iota
	charged
	duplicate
	noImpression
)

// click gives the id of the impression that a click names, and the click's outcome if nothing is late.
// One click in a hundred is a duplicate. One is unmatched, as are those whose impression would precede the run.
func (r *recipe) click(n int64) (impression uint64, expected outcome) {
	draw := mix(r.id(clicks, n))
	class := int64(draw >> 32 % 14)
	switch roll := draw % 100; {
	case r.isBot(n):
	case roll == 0 && n >= r.duplicateLag:
		if impression, expected := r.click(n - r.duplicateLag); expected == charged {
			return impression, duplicate
		}
	case roll > 1 && n >= r.clickLags[class]:
		return r.id(impressions, (n-r.clickLags[class])*14+class), charged
	}
	return r.id(neverSent, n), noImpression
}

// clicksOn is the inverse of click: it gives the click on an impression and its duplicate, as far as there are any.
func (r *recipe) clicksOn(shown int64) (all []int64) {
	first := shown/14 + r.clickLags[shown%14]
	for _, n := range [...]int64{first, first + r.duplicateLag} {
		if impression, _ := r.click(n); n < r.count[clicks] && impression == r.id(impressions, shown) {
			all = append(all, n)
		}
	}
	return all
}

func (r *recipe) isClick(event *row, n int64) bool {
	id, parsed := r.parseID(event.clickID)
	return parsed && id == r.id(clicks, n)
}

// appendEvent appends an event's JSON to an empty buffer. The key is a part of the value.
func (r *recipe) appendEvent(value []byte, s stream, n, ts int64) (key, _ []byte) {
	if r.shapes != nil {
		return r.appendWideEvent(value, s, n, ts)
	} else if r.binary != nil {
		return r.appendBinaryEvent(value, s, n, ts)
	}
	id := r.id(s, n)
	if s == clicks {
		impression, _ := r.click(n)
		value = appendID(append(value, `{"click_id":"`...), id)
		value = appendID(append(value, `","impression_id":"`...), impression)
		key = value[len(value)-idLength:]
		value = append(value, '"')
	} else {
		opening, amountField := `{"bid_id":"`, `","price":`
		if s == impressions {
			opening, amountField = `{"impression_id":"`, `","cpc":`
		}
		advertiser, amount := r.terms(id)
		value = appendID(append(value, opening...), id)
		key = value[len(value)-idLength:]
		value = strconv.AppendInt(append(value, `","advertiser":"a`...), int64(advertiser), 10)
		value = strconv.AppendInt(append(value, amountField...), amount, 10)
	}
	return key, append(strconv.AppendInt(append(value, `,"ts":`...), ts, 10), '}')
}

func appendID(to []byte, id uint64) []byte {
	var digits [idLength]byte
	for i := range digits {
		digits[i] = "0123456789abcdef"[id>>60]
		id <<= 4
	}
	return append(to, digits[:]...)
}
