// Rule 5: the spend rows of each window must add up to what was sent, and must come soon after the window closes.

package main

import (
	"sync"
	"time"
)

const windowMs = 60_000

type counts struct{ bids, impressions, clicks, spending int64 }

type window struct {
	startMs int64
	// For each advertiser, what was sent less what the rows have reported.
	owed []counts
	// When the heartbeats that close the window were due, and when its last row was read. Zero until then.
	closed, lastRow time.Duration
}

// expectWindows counts the whole run's bids and impressions before it starts. Charges are added as they are checked.
func expectWindows(r *recipe) []window {
	first := r.startMs / windowMs
	windows := make([]window, r.ts(bids, r.count[bids]-1)/windowMs-first+1)
	var counters sync.WaitGroup
	for i := range windows {
		w := &windows[i]
		w.startMs = (first + int64(i)) * windowMs
		w.owed = make([]counts, r.advertisers)
		from := time.Duration(w.startMs-r.startMs) * time.Millisecond
		each := func(s stream, count func(*counts)) {
			end := min(r.dueBefore(s, from+time.Minute), r.count[s])
			for n := r.dueBefore(s, max(from, 0)); n < end; n++ {
				advertiser, _ := r.terms(r.id(s, n))
				count(&w.owed[advertiser])
			}
		}
		counters.Go(func() {
			each(bids, func(owed *counts) { owed.bids++ })
			each(impressions, func(owed *counts) { owed.impressions++ })
		})
	}
	counters.Wait()
	return windows
}

// windowOf gives nil for a time outside the run's windows.
func (j *judge) windowOf(ts int64) *window {
	if since := ts - j.windows[0].startMs; since >= 0 && since/windowMs < int64(len(j.windows)) {
		return &j.windows[since/windowMs]
	}
	return nil
}

func (w *window) expectCharge(advertiser int, amount int64) {
	w.owed[advertiser].clicks++
	w.owed[advertiser].spending += amount
}

func (j *judge) readSpend(r *row, now time.Duration) string {
	w := j.windowOf(r.windowStart)
	switch {
	case w == nil || w.startMs != r.windowStart:
		return "nothing was sent in such a window"
	case min(r.bids, r.impressions, r.clicks, r.spending) < 0 || r.bids+r.impressions+r.clicks == 0:
		return "a count is missing, or all are zero"
	}
	owed := &w.owed[r.advertiser]
	*owed = counts{owed.bids - r.bids, owed.impressions - r.impressions, owed.clicks - r.clicks, owed.spending - r.spending}
	w.lastRow = now
	// A second is allowed for clocks that differ between machines.
	if !j.ending && now+time.Second < j.sinceStart(w.startMs+windowMs)+j.options.lateness {
		return "the window cannot have closed yet"
	}
	return ""
}

// noteHeartbeats records that every partition is being sent a heartbeat with this ts.
func (j *judge) noteHeartbeats(ts int64, now time.Duration) {
	for i := range j.windows {
		if w := &j.windows[i]; w.closed == 0 && w.startMs+windowMs+j.options.lateness.Milliseconds() <= ts {
			w.closed = now
		}
	}
}

func (j *judge) sumsAmiss() (amiss int) {
	for i := range j.windows {
		for _, owed := range j.windows[i].owed {
			if owed != (counts{}) {
				amiss++
			}
		}
	}
	return amiss
}

// windowLag is the longest time from a window's closing to one of its rows. A backlog adds rows to closed windows, so those are left out.
func (j *judge) windowLag() (longest time.Duration) {
	for i := range j.windows {
		if w := &j.windows[i]; !j.recipe.isBacklogged(w.startMs) {
			longest = max(longest, w.lastRow-w.closed)
		}
	}
	return longest
}
