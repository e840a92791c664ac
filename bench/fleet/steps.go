// How much of each second's latency had passed before the cluster had a click, and before it acknowledged one.

package main

import (
	"sync"
	"time"
)

// One click in this many is timed.
const timedClicks = 8

type steps struct {
	sync.Mutex
	seconds map[int]*stepWaits
	// The acknowledgements of each library's impressions and clicks, after the warm-up.
	libraries map[string]*histogram
}

// Both are counted from when a click was due.
type stepWaits struct{ sent, acknowledged histogram }

// in gives the waits of a second. The caller holds the lock.
func (s *steps) in(second int) *stepWaits {
	if s.seconds == nil {
		s.seconds = map[int]*stepWaits{}
	}
	if s.seconds[second] == nil {
		s.seconds[second] = &stepWaits{}
	}
	return s.seconds[second]
}

func (s *steps) noteSent(due, wait time.Duration) {
	s.Lock()
	defer s.Unlock()
	s.in(int(due / time.Second)).sent.add(wait)
}

func (s *steps) noteAcknowledged(due, wait time.Duration) {
	s.Lock()
	defer s.Unlock()
	s.in(int(due / time.Second)).acknowledged.add(wait)
}

func (s *steps) summarize(second int) (sent, acknowledged waits) {
	s.Lock()
	defer s.Unlock()
	return summarize(&s.in(second).sent), summarize(&s.in(second).acknowledged)
}

func (s *steps) noteByLibrary(name string, wait time.Duration) {
	s.Lock()
	defer s.Unlock()
	if s.libraries == nil {
		s.libraries = map[string]*histogram{}
	}
	if s.libraries[name] == nil {
		s.libraries[name] = &histogram{}
	}
	s.libraries[name].add(wait)
}

func (s *steps) byLibrary() map[string]waits {
	s.Lock()
	defer s.Unlock()
	all := map[string]waits{}
	for name, h := range s.libraries {
		all[name] = summarize(h)
	}
	return all
}
