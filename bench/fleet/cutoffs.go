// Rule 4: the choice of budgets that will soon be reached, and the check of their cutoffs.
// An advertiser gets a new budget only after its last has fired, so each budget has exactly one right answer.

package main

import (
	"math/rand/v2"
	"time"
)

type budget struct {
	amount int64
	// The later of when the budget was sent and when the click that reached it was due.
	cause time.Duration
	// The ledger's totals from the charge that reached the budget, whose seq is reachedSeq. A budget that arrives
	// after that charge fires at one of the later totals.
	reachedSeq int64
	totals     []int64
	// The cutoff, which may be read before its charge.
	fired                bool
	firedSeq, firedTotal int64
	firedAt              time.Duration
}

// arm picks an advertiser, and a budget that it should reach within a second. The caller sends it.
func (j *judge) arm(random *rand.Rand, now time.Duration) (advertiser int, amount int64, ok bool) {
	for range 100 {
		id := random.Uint64()
		if r := j.recipe; r.shapes != nil {
			// Which advertiser is hot depends on the time, so this takes an impression of about now.
			id = r.id(impressions, r.dueBefore(impressions, now)+int64(id%uint64(r.rate)))
		}
		advertiser, _ = j.recipe.terms(id)
		a := &j.accounts[advertiser]
		if a.armed == nil {
			perSecond := float64(a.total) / max(now.Seconds(), 1)
			a.armed = &budget{amount: a.total + 1 + int64(random.Float64()*perSecond), cause: now}
			return advertiser, a.armed.amount, true
		}
	}
	return 0, 0, false
}

func (j *judge) noteCharge(a *account, due time.Duration) {
	b := a.armed
	if b == nil || a.total < b.amount {
		return
	}
	if b.totals == nil {
		b.reachedSeq, b.cause = a.seq, max(b.cause, due)
	}
	b.totals = append(b.totals, a.total)
	j.settle(a)
}

func (j *judge) readCutoff(r *row, now time.Duration) string {
	a := &j.accounts[r.advertiser]
	b := a.armed
	if b == nil || b.fired || b.amount != r.budget {
		return "no such budget is armed"
	}
	b.fired, b.firedSeq, b.firedTotal, b.firedAt = true, r.seq, r.total, now
	j.settle(a)
	return ""
}

// settle checks a cutoff once both it and its charge have been read.
func (j *judge) settle(a *account) {
	b := a.armed
	if !b.fired || a.seq < b.firedSeq {
		return
	}
	a.armed = nil
	if at := b.firedSeq - b.reachedSeq; at < 0 || at >= int64(len(b.totals)) || b.totals[at] != b.firedTotal {
		j.fault("cutoffs: the budget of %d fired at seq %d and total %d, which is too soon or not in the ledger",
			b.amount, b.firedSeq, b.firedTotal)
	} else if b.cause >= time.Duration(j.options.warmup)*time.Second {
		j.cutoffWaits.add(b.firedAt - b.cause)
	}
}

func (j *judge) cutoffsOwed() (owed int) {
	for _, a := range j.accounts {
		if a.armed != nil && (a.armed.fired || a.armed.totals != nil) {
			owed++
		}
	}
	return owed
}
