// The judge checks every output row against docs/billing.md, whose rule numbers the comments use. This file has the
// clicks' outcomes and the ledger. It keeps one byte for each click, and nothing for a bid or an impression.

package main

import (
	"fmt"
	"sync"
	"time"
)

const (
	problemsShown = 10
	// After the load, the run waits no longer than this for unmatched clicks to outlive grace.
	longestSettling = 100 * time.Second
)

// A judge does no I/O and reads no clock. Its times count from the start of the load.
type judge struct {
	sync.Mutex
	options *options
	recipe  *recipe

	outcomes []outcome
	// Clicks with an impression that have no outcome yet. The others must outlive grace.
	matchedPending int64
	// From this click on, those with no impression may still be held at the end. The count is of the earlier ones.
	heldFrom, unmatchedPending int64
	accounts                   []account
	windows                    []window
	// Whether heartbeats have begun to run ahead of the clock.
	ending    bool
	lastHeard time.Duration

	chargeWaits []histogram // By the second in which the click was due.
	cutoffWaits histogram
	// When the click of the last charge was due.
	lastChargeDue time.Duration
	stillHeld     int64
	wrong         int64
	problems      []string
}

type account struct {
	seq, total int64
	armed      *budget
}

func newJudge(o *options, r *recipe) *judge {
	j := &judge{options: o, recipe: r, outcomes: make([]outcome, r.count[clicks]), windows: expectWindows(r),
		chargeWaits: make([]histogram, o.seconds), accounts: make([]account, r.advertisers), problems: []string{}}
	j.heldFrom = r.count[clicks]
	if o.settling() > longestSettling {
		j.heldFrom = r.dueBefore(clicks, max(0, time.Duration(o.seconds)*time.Second-o.settling()))
	}
	for n := range r.count[clicks] {
		j.countPending(n, 1)
	}
	return j
}

// settling is how long after an unmatched click a job that keeps up must have written its row (rule 6).
func (o *options) settling() time.Duration { return o.grace + o.grace/20 + 30*time.Second }

func (j *judge) countPending(click, change int64) {
	if _, expected := j.recipe.click(click); expected != noImpression {
		j.matchedPending += change
	} else if j.recipe.realBeside(click) < j.heldFrom {
		j.unmatchedPending += change
	}
}

func (j *judge) fault(format string, values ...any) {
	if j.wrong++; j.wrong <= problemsShown {
		j.problems = append(j.problems, fmt.Sprintf(format, values...))
	}
}

// read judges one row that a consumer has just got.
func (j *judge) read(topic string, key, value []byte, now time.Duration) {
	j.lastHeard = now
	r, problem := parseRow(value), ""
	switch {
	case topic == "rejects":
		problem = "no input was bad"
	case topic == "unbilled":
		problem = j.readUnbilled(key, &r, now)
	case r.advertiser < 0 || r.advertiser >= len(j.accounts) || len(key) == 0 || key[0] != 'a' || decimal(key[1:]) != int64(r.advertiser):
		problem = "the advertiser is unknown, or is not the key"
	case topic == "charges":
		problem = j.readCharge(&r, now)
	case topic == "cutoffs":
		problem = j.readCutoff(&r, now)
	case topic == "spend":
		problem = j.readSpend(&r, now)
	}
	if problem != "" {
		j.fault("%s: %s: %s", topic, problem, value)
	}
}

// answer records a click's outcome (rule 2). Whether it is the right one may depend on rows to come, so finish checks that.
func (j *judge) answer(r *row, got outcome) (n int64, impression uint64, problem string) {
	id, parsed := j.recipe.parseID(r.clickID)
	n, known := j.recipe.number(clicks, id)
	if !parsed || !known {
		return 0, 0, "no such click was sent"
	}
	if j.outcomes[n] != unanswered {
		return 0, 0, "the click has an outcome already"
	}
	j.outcomes[n] = got
	j.countPending(n, -1)
	impression, _ = j.recipe.click(n)
	if named, parsed := j.recipe.parseID(r.impressionID); !parsed || named != impression || r.ts != j.recipe.ts(clicks, n) {
		return 0, 0, "the impression or the ts is not the click's"
	}
	return n, impression, ""
}

func (j *judge) readCharge(r *row, now time.Duration) string {
	// Rule 3. The account follows the row, so that one gap is one fault.
	a := &j.accounts[r.advertiser]
	follows := r.seq == a.seq+1 && r.total == a.total+r.amount
	a.seq, a.total = r.seq, r.total

	n, impression, problem := j.answer(r, charged)
	if problem != "" {
		return problem
	}
	due := j.recipe.chargeable(n, impression)
	j.lastChargeDue = due
	j.chargeWaits[min(int(due/time.Second), len(j.chargeWaits)-1)].add(now - due)
	advertiser, cpc := j.recipe.terms(impression)
	j.windowOf(r.ts).expectCharge(advertiser, cpc)
	j.noteCharge(a, due)
	switch {
	case advertiser != r.advertiser || cpc != r.amount:
		return "the advertiser or the amount is not the impression's"
	case !follows:
		return "seq or total does not follow from the charge before"
	}
	return ""
}

func (j *judge) readUnbilled(key []byte, r *row, now time.Duration) string {
	got := noImpression
	if string(r.reason) == "duplicate" {
		got = duplicate
	} else if string(r.reason) != "no_impression" {
		return "the reason is unknown"
	}
	_, _, problem := j.answer(r, got)
	switch {
	case problem != "":
		return problem
	case string(key) != string(r.impressionID):
		return "the impression is not the key"
	// A second is allowed for clocks that differ between machines.
	case got == noImpression && now+time.Second < j.sinceStart(r.ts)+j.options.grace:
		return "the click was not held for grace"
	case got == noImpression && !j.ending && now+time.Second < j.sinceStart(r.ts)+j.options.skew+j.options.lateness:
		return "the watermark cannot have passed the click yet"
	}
	return ""
}

func (j *judge) sinceStart(ts int64) time.Duration {
	return time.Duration(ts-j.recipe.startMs) * time.Millisecond
}

// balanced reports whether every answer has come that does not wait for grace.
func (j *judge) balanced() bool {
	return j.matchedPending == 0 && j.cutoffsOwed() == 0 && j.sumsAmiss() == 0
}

// overtook reports whether a duplicate was charged in place of the click that it repeats, and a redeploy allows that.
func (j *judge) overtook(repeat int64) bool {
	_, expected := j.recipe.click(repeat)
	return repeat < j.recipe.firstBot && expected == duplicate && j.recipe.mayOvertake(repeat) &&
		j.outcomes[repeat] == charged && j.outcomes[repeat-j.recipe.duplicateLag] == duplicate
}

// finish makes the checks that need all rows, and counts the clicks that lateness cost their charge (rule 6).
// That is wrong for any click of which lateness has not been proved.
func (j *judge) finish(provedLate map[int64]bool) (late int64) {
	for index, got := range j.outcomes {
		n := int64(index)
		_, expected := j.recipe.click(n)
		if expected == duplicate && j.outcomes[n-j.recipe.duplicateLag] == noImpression {
			expected = charged
		}
		switch {
		case got == expected:
		case expected == duplicate && j.overtook(n), expected == charged && j.overtook(n+j.recipe.duplicateLag):
		case got == unanswered && expected == noImpression && j.recipe.realBeside(n) >= j.heldFrom:
			j.stillHeld++
		case got == noImpression && provedLate[n]:
			late++
		default:
			names := [...]string{"unanswered", "charged", "duplicate", "no_impression"}
			j.fault("click %016x is %s, and should be %s", j.recipe.id(clicks, n), names[got], names[expected])
		}
	}
	if owed := j.cutoffsOwed(); owed > 0 {
		j.fault("%d budgets were reached with no cutoff, or have a cutoff with no charge", owed)
	}
	if amiss := j.sumsAmiss(); amiss > 0 {
		j.fault("for %d pairs of advertiser and window, the spend rows do not add up to what was sent", amiss)
	}
	return late
}
