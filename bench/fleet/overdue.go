// Rule 6: an event is held until it is older than grace, so only one whose partner was logged very late can be dropped.
// An event is logged after it was due and before it was acknowledged, which bounds every age.

package main

import (
	"sync"
	"time"
)

// overdue has the clicks that may have been logged too long before or after their impression. Usually there are none.
type overdue struct {
	sync.Mutex
	// For each stream, the clicks whose event in that stream came too late.
	clicks [streamCount]map[int64]bool
}

// note takes an event that was acknowledged `wait` after its ts, where that is over grace.
func (d *overdue) note(o *options, r *recipe, s stream, value []byte, wait time.Duration) {
	event := r.parseEvent(value)
	impression, _ := r.parseID(event.impressionID)
	shown, wasSent := r.number(impressions, impression)
	if !wasSent {
		return
	}
	acked := event.ts + wait.Milliseconds()
	for _, n := range r.clicksOn(shown) {
		impressionWasLate := s == impressions && acked > r.ts(clicks, n)+o.grace.Milliseconds()
		clickWasLate := s == clicks && acked > r.ts(impressions, shown)+(o.attribution+o.grace).Milliseconds() && r.isClick(&event, n)
		if impressionWasLate || clickWasLate {
			d.Lock()
			if d.clicks[s] == nil {
				d.clicks[s] = map[int64]bool{}
			}
			d.clicks[s][n] = true
			d.Unlock()
		}
	}
}

func (d *overdue) has(s stream, click int64) bool {
	d.Lock()
	defer d.Unlock()
	return d.clicks[s][click]
}
