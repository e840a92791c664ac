// The fleet does what the judge takes its routine faults to do.

package main

import (
	"testing"
	"time"
)

type eventNumber struct {
	stream stream
	n      int64
}

type delivery struct {
	at      time.Duration
	library string
	// 1 for a producer's first client, and 2 for its successor.
	client int
}

type recorder struct {
	t               *testing.T
	name            string
	now             *time.Duration
	opened, clients [producersOfACrew]int
	sent            map[eventNumber]delivery
}

func (r *recorder) open(slot int)    { r.opened[slot]++ }
func (r *recorder) replace(slot int) { r.clients[slot] = r.opened[slot] }
func (r *recorder) push()            {}
func (r *recorder) finish()          {}

func (r *recorder) send(slot int, s stream, n, _ int64, key, _ []byte) {
	if _, repeated := r.sent[eventNumber{s, n}]; repeated || (key == nil) != (s == bids) {
		r.t.Fatalf("event %d of %s is repeated, or wrongly keyed", n, topics[s])
	}
	r.sent[eventNumber{s, n}] = delivery{*r.now, r.name, r.clients[slot]}
}

func TestEachEventIsSentOnceWhenAndByWhomTheJudgeExpects(t *testing.T) {
	const step = 7 * time.Millisecond
	o, now, sent := fleetLoad(), time.Duration(0), map[eventNumber]delivery{}
	r, end := newRecipe(o), 20*time.Second
	f := newMixedFleet(o, r, nil, nil, func(name string, crews []*crew) {
		for _, c := range crews {
			c.library = &recorder{t: t, name: name, now: &now, sent: sent}
		}
	})
	for now < end {
		now = min(now+step, end)
		for _, c := range f {
			c.step(now)
		}
	}
	if bots := 10 * o.rate / 50; int64(len(sent)) != 20*o.rate+bots {
		t.Fatalf("%d events were sent", len(sent))
	}
	longestWithheld, straddling := time.Duration(0), 0
	for e, got := range sent {
		due, producer := r.due(e.stream, e.n), e.n%o.producers
		released, client := due, 1
		if e.stream == impressions || e.stream == clicks && !r.isBot(e.n) {
			released = r.released(e.stream, e.n)
		} else if _, expected := r.click(e.n); e.stream == clicks && (expected != noImpression || due < o.bots.from || due >= o.bots.to) {
			t.Fatalf("a bot's click at %v has an impression, or is outside the storm", due)
		}
		if released >= r.replacedAt(producer) {
			client = 2
		}
		if got.at < released || got.at > released+step || got.client != client || got.library != o.libraries[producer%2] {
			t.Fatalf("%v was to be sent at %v by client %d: %+v", e, released, client, got)
		}
		longestWithheld = max(longestWithheld, got.at-due)
		if e.stream == clicks && e.n >= r.duplicateLag && !r.isBot(e.n) {
			straddles := sent[eventNumber{clicks, e.n - r.duplicateLag}].client != got.client
			if straddles != r.mayOvertake(e.n) {
				t.Fatalf("the judge is wrong about whether click %d can overtake", e.n)
			} else if straddles {
				straddling++
			}
		}
	}
	if longestWithheld < o.backlog.length()-step || straddling == 0 {
		t.Errorf("events were withheld for %v, and %d clicks could overtake", longestWithheld, straddling)
	}
}

func TestADuplicateMayTakeTheChargeOnlyAcrossARedeploy(t *testing.T) {
	for _, c := range []struct {
		isAcross bool
		first    outcome
		isRight  bool
	}{{true, duplicate, true}, {false, duplicate, false}, {true, charged, false}} {
		j, rows := rightRunOf(fleetLoad())
		for _, row := range rows {
			j.read(row.topic, []byte(row.key), []byte(row.value), 2*time.Minute)
		}
		r, n := j.recipe, int64(0)
		for j.outcomes[n] != duplicate {
			n++
		}
		at := r.due(clicks, n)
		if !c.isAcross {
			at += time.Millisecond
		}
		r.routineFaults = routineFaults{redeploy: span{at, at + 1}, bots: r.bots}
		j.outcomes[n-r.duplicateLag], j.outcomes[n] = c.first, charged
		if j.finish(nil); (j.wrong == 0) != c.isRight {
			t.Errorf("%+v gave %v", c, j.problems)
		}
	}
}

func TestEachMinuteHasAP99OfItsOwn(t *testing.T) {
	seconds := make([]histogram, 130)
	for at := range seconds {
		seconds[at].add(time.Millisecond)
	}
	seconds[60].add(time.Second)
	minutes, worst := byMinute(seconds)
	if len(minutes) != 3 || minutes[0].P99Ms != 1 || minutes[1].P99Ms != 1000 || minutes[2].Count != 10 || worst != 1000 {
		t.Errorf("the minutes are %v, and the worst is %v", minutes, worst)
	}
}
