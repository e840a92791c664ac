// The producers of the fleet's load. Events are made here, whichever library sends them, so all libraries send the same.

package main

import (
	"slices"
	"sync"
	"time"
)

const (
	// One goroutine drives at most this many producers, and so does one thread of a relay, which also compresses their events.
	producersOfACrew = 12
	// A redeploy opens a producer's next client this long before it gets events.
	startupTime = 2 * time.Second
	// Each step wakes a relay, which on a busy machine can take longer than a short step covers. The crew would never catch up.
	longestCrewStep = 100 * time.Millisecond
)

// A library runs the clients of one crew, each in a numbered slot. It is for one goroutine.
type library interface {
	// open starts the slot's next client.
	open(slot int)
	// replace gives the slot to that client. The one before it sends what it has, and closes.
	replace(slot int)
	// send copies the key and the value.
	send(slot int, s stream, n, ts int64, key, value []byte)
	// push ends a step: no event may stay in a buffer before its client.
	push()
	// finish returns when every event has been acknowledged.
	finish()
}

// A crew is the producers that one goroutine drives. They have one role and one library.
type crew struct {
	tally
	role
	name    string
	options *options
	recipe  *recipe
	late    *overdue
	steps   *steps
	library library
	members []member
	value   []byte
}

// A member is one producer. Of each of its streams, producer p of N sends the events whose number leaves the remainder p.
type member struct {
	index                   int64
	next                    [streamCount]int64
	nextBot                 int64
	hasSuccessor, isRenewed bool
}

type mixedFleet []*crew

func newMixedFleet(o *options, r *recipe, late *overdue, steps *steps, start func(name string, crews []*crew)) (f mixedFleet) {
	byLibrary := map[string][]member{}
	for index := o.share; index < o.producers; index += o.shares {
		// Going by the place among this machine's producers gives every machine the same mix.
		name := o.libraries[index/o.shares%int64(len(o.libraries))]
		firstBot := r.firstBot + (index+o.producers-r.firstBot%o.producers)%o.producers
		byLibrary[name] = append(byLibrary[name], member{index: index, next: [...]int64{index, index, index}, nextBot: firstBot})
	}
	for name, all := range byLibrary {
		var crews []*crew
		for _, kind := range roles(o) {
			for members := range slices.Chunk(slices.Clone(all), producersOfACrew) {
				crews = append(crews, &crew{role: kind, name: name, options: o, recipe: r, late: late, steps: steps, members: members})
			}
		}
		start(name, crews)
		f = append(f, crews...)
	}
	for _, c := range f {
		for slot := range c.members {
			c.library.open(slot)
			c.library.replace(slot)
		}
		c.library.push()
	}
	return f
}

// startLibrary gives each of the crews its library.
func startLibrary(name string, crews []*crew) {
	switch name {
	case "franz-go":
		for _, c := range crews {
			c.library = newFranzLibrary(c)
		}
	case "java":
		// Each process would compile the client for itself, which took eight of them a quarter of the machine.
		startRelay(name, crews)
	default:
		for one := range slices.Chunk(crews, 1) {
			startRelay(name, one)
		}
	}
}

func (f mixedFleet) run() {
	var crews sync.WaitGroup
	for _, c := range f {
		crews.Go(func() {
			pace(c.options, c.recipe, c.steps, longestCrewStep, c.step)
			c.library.finish()
		})
	}
	crews.Wait()
}

func (f mixedFleet) progress() (sum progress) {
	for _, c := range f {
		c.addTo(&sum)
	}
	return sum
}

func (c *crew) step(elapsed time.Duration) {
	for slot := range c.members {
		if m := &c.members[slot]; c.recipe.redeploy.length() > 0 && !m.isRenewed {
			at := c.recipe.replacedAt(m.index)
			if !m.hasSuccessor && elapsed >= at-startupTime {
				c.library.open(slot)
				m.hasSuccessor = true
			}
			if elapsed >= at {
				c.sendDue(slot, at)
				c.library.replace(slot)
				m.isRenewed = true
			}
		}
		c.sendDue(slot, elapsed)
	}
	c.library.push()
}

func (c *crew) sendDue(slot int, elapsed time.Duration) {
	m, r := &c.members[slot], c.recipe
	for _, s := range c.streams {
		c.sendUpTo(slot, s, &m.next[s], r.sentBy(m.index, s, elapsed))
		if s == clicks {
			c.sendUpTo(slot, s, &m.nextBot, r.firstBot+r.botsBefore(elapsed))
		}
	}
}

func (c *crew) sendUpTo(slot int, s stream, next *int64, end int64) {
	for ; *next < end; *next += c.options.producers {
		var key []byte
		ts := c.recipe.ts(s, *next)
		if key, c.value = c.recipe.appendEvent(c.value[:0], s, *next, ts); s == bids && !c.options.keyedBids {
			key = nil
		}
		c.library.send(slot, s, *next, ts, key, c.value)
	}
}

// acknowledge is for the library to call, from any goroutine.
func (c *crew) acknowledge(s stream, n int64) {
	count := c.acked[s].Add(1)
	if s == bids {
		return
	}
	o, r, ts := c.options, c.recipe, c.recipe.ts(s, n)
	wait := time.Since(time.UnixMilli(ts))
	if c.isOverdue(o, s, wait) {
		_, value := r.appendEvent(nil, s, n, ts)
		c.late.note(o, r, s, value, wait)
	}
	if o.timeline && count%timedClicks == 0 {
		due := r.due(s, n)
		if s == clicks {
			c.steps.noteAcknowledged(due, wait)
		}
		if due >= time.Duration(o.warmup)*time.Second {
			c.steps.noteByLibrary(c.name+" "+topics[s], wait)
		}
	}
}
