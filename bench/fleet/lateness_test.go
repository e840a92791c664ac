// A lost charge is excused only by its age and the order of its own partitions, to the millisecond.

package main

import (
	"fmt"
	"testing"
	"time"
)

// isExcused says whether the last charged click may be no_impression, if a heartbeat comes just before its event in the
// stream. The heartbeat puts the watermark of its partition so far beyond the limit of rule 6, and the event is
// acknowledged so long after its partner may have been dropped for its age.
func isExcused(s stream, heartbeatPartition int32, beyondLimitMs, beyondAgeMs int64) bool {
	j, _ := rightRun()
	j.options.attribution = time.Minute
	r, n := j.recipe, j.recipe.count[clicks]-1
	for _, expected := r.click(n); expected != charged; _, expected = r.click(n) {
		n--
	}
	j.outcomes[n] = noImpression
	impression, _ := r.click(n)
	shown, _ := r.number(impressions, impression)
	event, limit, agedFrom := shown, r.ts(clicks, n)+j.options.skew.Milliseconds(), r.ts(clicks, n)
	if s == clicks {
		event, limit = n, r.ts(impressions, shown)+j.options.attribution.Milliseconds()
		agedFrom = limit
	}
	l := j.newLateness(&overdue{})
	heartbeat := fmt.Appendf(nil, `{"heartbeat":true,"ts":%d}`, limit+j.options.lateness.Milliseconds()+beyondLimitMs)
	l.read(inputPartition{s, heartbeatPartition}, heartbeat)
	_, value := r.appendEvent(nil, s, event, r.ts(s, event))
	wait := j.options.grace + time.Duration(agedFrom+beyondAgeMs-r.ts(s, event))*time.Millisecond
	l.overdue.note(j.options, r, s, value, wait)
	l.read(inputPartition{s, 0}, value)
	// What comes after the event proves nothing.
	l.read(inputPartition{s, 0}, fmt.Appendf(nil, `{"heartbeat":true,"ts":%d}`, limit+3_600_000))
	return j.finish(l.proved) == 1
}

func TestALostChargeIsExcusedOnlyByAWatermarkBeyondTheLimitInItsOwnPartition(t *testing.T) {
	for _, s := range []stream{impressions, clicks} {
		got := [3]bool{isExcused(s, 0, 1, 1), isExcused(s, 0, 0, 1), isExcused(s, 1, 1, 1)}
		if got != [3]bool{true, false, false} {
			t.Errorf("in %s, beyond the limit, at it, and in another partition: %v", topics[s], got)
		}
	}
}

func TestNoWatermarkExcusesAClickWhoseRecordsCameWithinGrace(t *testing.T) {
	for _, s := range []stream{impressions, clicks} {
		if isExcused(s, 0, 3_000_000, 0) {
			t.Errorf("in %s, it was excused", topics[s])
		}
	}
}
