// The figures of a run, as they are printed. README.md says what each means.

package main

import (
	"math"
	"slices"
	"time"
)

const (
	mostWindowLag = 5 * time.Second
	// The rate is held if this much of it was acknowledged in the timed part.
	leastShareOfRate = 0.99
	// Bids have caught up when none that is unacknowledged has been due for longer than about this.
	caughtUpWithin = 250 * time.Millisecond
)

// sending is all that a machine which does not judge can report.
type sending struct {
	Rate              int64   `json:"rate"`
	PerSecond         int64   `json:"per_second"`
	SentBytesPerEvent float64 `json:"sent_bytes_per_event"`
	Unacknowledged    int64   `json:"unacknowledged"`
	Held              bool    `json:"held"`
	SlowestImpression float64 `json:"slowest_impression_ms"`
	// With --timeline, by library and stream.
	Acknowledgements map[string]waits `json:"acknowledgements,omitempty"`
}

type waits struct {
	Count     int64   `json:"count"`
	P50Ms     float64 `json:"p50_ms"`
	P99Ms     float64 `json:"p99_ms"`
	LongestMs float64 `json:"longest_ms"`
}

type report struct {
	sending
	waits
	WorstSecondP99Ms float64  `json:"worst_second_p99_ms"`
	WorstSecond      int      `json:"worst_second"`
	WorstMinuteP99Ms float64  `json:"worst_minute_p99_ms"`
	Minutes          []waits  `json:"minutes"`
	Cutoffs          waits    `json:"cutoffs"`
	WindowLagMs      float64  `json:"window_lag_ms"`
	LateClicks       int64    `json:"late_clicks"`
	UndecidedClicks  int64    `json:"undecided_clicks"`
	Right            bool     `json:"right"`
	Wrong            int64    `json:"wrong"`
	Problems         []string `json:"problems"`
	Spell            *spell   `json:"spell,omitempty"`
	Apart            *waits   `json:"apart,omitempty"`
	Timeline         []second `json:"timeline,omitempty"`
}

type spell struct {
	waits
	MostBidsBehindS float64 `json:"most_bids_behind_s"`
	// Seconds from the spell's end, or null if the load ended first.
	BidsCaughtUpS *int `json:"bids_caught_up_s"`
}

type second struct {
	Second       int     `json:"second"`
	P50Ms        float64 `json:"p50_ms"`
	P99Ms        float64 `json:"p99_ms"`
	LongestMs    float64 `json:"longest_ms"`
	Bids         int64   `json:"bids"`
	Impressions  int64   `json:"impressions"`
	Clicks       int64   `json:"clicks"`
	Sent         waits   `json:"sent"`
	Acknowledged waits   `json:"acknowledged"`
}

func summarize(h *histogram) waits {
	return waits{h.count, h.quantileMs(0.5), h.quantileMs(0.99), milliseconds(h.longest)}
}

// byMinute summarizes each 60 seconds, and then those that are left over.
func byMinute(seconds []histogram) (minutes []waits, worstP99Ms float64) {
	for minute := range slices.Chunk(seconds, 60) {
		summary := summarize(merged(minute))
		minutes, worstP99Ms = append(minutes, summary), max(worstP99Ms, summary.P99Ms)
	}
	return minutes, worstP99Ms
}

func (p progress) events() int64 { return p.acked[bids] + p.acked[impressions] + p.acked[clicks] }

// wholeFleet scales a count by this machine's producers up to all of them.
func (t *trial) wholeFleet(own int64) int64 {
	return own * t.options.producers / t.options.ownProducers()
}

func (t *trial) reportSending(samples []progress) sending {
	o := t.options
	if !o.sends {
		return sending{Rate: o.rate, Held: true}
	}
	from, to := samples[o.warmup], samples[o.seconds]
	events := to.events() - from.events()
	s := sending{Rate: o.rate, PerSecond: t.wholeFleet(events) / int64(o.seconds-o.warmup),
		SentBytesPerEvent: math.Round(10*float64(to.wireBytes-from.wireBytes)/float64(max(events, 1))) / 10,
		SlowestImpression: milliseconds(samples[len(samples)-1].slowestImpression),
		Acknowledgements:  t.steps.byLibrary(),
		Unacknowledged:    -samples[len(samples)-1].events()}
	for index := o.share; index < o.producers; index += o.shares {
		for _, count := range t.recipe.count {
			s.Unacknowledged += (count - index + o.producers - 1) / o.producers
		}
	}
	bots := t.recipe.botsBefore(t.length()) - t.recipe.botsBefore(time.Duration(o.warmup)*time.Second)
	s.Held = s.Unacknowledged == 0 && float64(s.PerSecond) >= leastShareOfRate*float64(o.rate+bots/int64(o.seconds-o.warmup))
	return s
}

func (t *trial) report(samples []progress) report {
	o, j := t.options, t.judge
	late := j.finish(t.proveLateness())
	r := report{sending: t.reportSending(samples), waits: summarize(merged(j.chargeWaits[o.warmup:])),
		Cutoffs: summarize(&j.cutoffWaits), WindowLagMs: milliseconds(j.windowLag()), LateClicks: late,
		UndecidedClicks: j.stillHeld, Right: j.wrong == 0, Wrong: j.wrong, Problems: j.problems}
	r.Held = r.Held && late == 0 && j.windowLag() <= mostWindowLag
	r.Minutes, r.WorstMinuteP99Ms = byMinute(j.chargeWaits[o.warmup:])
	for at := range o.seconds {
		p99 := j.chargeWaits[at].quantileMs(0.99)
		if at >= o.warmup && p99 > r.WorstSecondP99Ms {
			r.WorstSecondP99Ms, r.WorstSecond = p99, at
		}
		if o.timeline {
			acked := func(s stream) int64 { return t.wholeFleet(samples[at+1].acked[s] - samples[at].acked[s]) }
			sent, acknowledged := t.steps.summarize(at)
			r.Timeline = append(r.Timeline,
				second{at, j.chargeWaits[at].quantileMs(0.5), p99, milliseconds(j.chargeWaits[at].longest), acked(bids), acked(impressions), acked(clicks), sent, acknowledged})
		}
	}
	if t.apart != nil {
		r.Apart = new(summarize(&t.apart.waits))
	}
	if o.spellTo > 0 {
		r.Spell = t.reportSpell(samples)
	}
	return r
}

func (t *trial) reportSpell(samples []progress) *spell {
	o := t.options
	s := &spell{waits: summarize(merged(t.judge.chargeWaits[o.spellFrom:o.spellTo]))}
	for at := o.spellFrom; at <= o.seconds && s.BidsCaughtUpS == nil; at++ {
		behind := time.Duration(at)*time.Second - t.recipe.due(bids, t.wholeFleet(samples[at].acked[bids]))
		s.MostBidsBehindS = max(s.MostBidsBehindS, math.Round(behind.Seconds()*100)/100)
		if at >= o.spellTo && behind <= caughtUpWithin {
			s.BidsCaughtUpS = new(at - o.spellTo)
		}
	}
	return s
}
