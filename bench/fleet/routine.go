// The routine faults of the fleet's load. Each follows from the options alone, so the judge knows what it did to every event.

package main

import (
	"fmt"
	"time"
)

const (
	// The producer that withholds its impressions and clicks, and how many times as fast as usual it then sends them.
	tracker     = 0
	uploadSpeed = 20
)

// A span is a part of the load, in whole seconds from its start. The zero span is empty.
type span struct{ from, to time.Duration }

func (s *span) parse(text string) error {
	_, err := fmt.Sscanf(text, "%d-%d", &s.from, &s.to)
	s.from, s.to = s.from*time.Second, s.to*time.Second
	if err == nil && (s.from < 0 || s.to <= s.from) {
		return fmt.Errorf("FROM must be 0 or more, and less than TO")
	}
	return err
}

func (s span) length() time.Duration { return s.to - s.from }

type routineFaults struct{ redeploy, backlog, bots span }

// uploadEnd is when the tracker has caught up.
func (f routineFaults) uploadEnd() time.Duration {
	return f.backlog.to + f.backlog.length()/(uploadSpeed-1)
}

// sentBy counts the stream's events, bots' clicks aside, of which a producer has sent its share by the given time.
func (r *recipe) sentBy(producer int64, s stream, elapsed time.Duration) int64 {
	if producer == tracker && s != bids && r.backlog.from < elapsed && elapsed < r.uploadEnd() {
		elapsed = r.backlog.from + max(0, elapsed-r.backlog.to)*uploadSpeed
	}
	return r.dueBefore(s, elapsed)
}

// released is when an impression or a click is to be sent, which is when it is due unless the tracker withholds it.
func (r *recipe) released(s stream, n int64) time.Duration {
	due := r.due(s, n)
	if n%r.producers == tracker && r.backlog.from <= due && due < r.uploadEnd() {
		return r.backlog.to + (due-r.backlog.from)/uploadSpeed
	}
	return due
}

// chargeable is when both a click and its impression are to have been sent. A charge's latency counts from then.
func (r *recipe) chargeable(click int64, impression uint64) time.Duration {
	if shown, wasSent := r.number(impressions, impression); wasSent && r.backlog.length() > 0 {
		return max(r.released(clicks, click), r.released(impressions, shown))
	}
	return r.due(clicks, click)
}

// isBacklogged reports whether the tracker withholds events of the window that starts at this ts.
func (r *recipe) isBacklogged(startMs int64) bool {
	from := time.Duration(startMs-r.startMs) * time.Millisecond
	return r.backlog.length() > 0 && from < r.uploadEnd() && r.backlog.from < from+time.Minute
}

// replacedAt is when a redeploy gives a producer's events to a new client.
func (r *recipe) replacedAt(producer int64) time.Duration {
	return r.redeploy.from + r.redeploy.length()*time.Duration(producer)/time.Duration(r.producers)
}

// mayOvertake reports whether a duplicate is sent by another client than the click that it repeats, so that either may be first.
func (r *recipe) mayOvertake(repeat int64) bool {
	producer := repeat % r.producers
	firstOfNew := r.sentBy(producer, clicks, r.replacedAt(producer))
	return r.redeploy.length() > 0 && repeat-r.duplicateLag < firstOfNew && firstOfNew <= repeat
}

// botsBefore counts the bots' clicks that are due before the given time. They are numbered after all the real clicks.
func (r *recipe) botsBefore(elapsed time.Duration) int64 {
	return r.dueBefore(clicks, min(max(elapsed, r.bots.from), r.bots.to)) - r.dueBefore(clicks, r.bots.from)
}

func (r *recipe) isBot(click int64) bool { return click >= r.firstBot && r.bots.length() > 0 }

// realBeside gives the real click that is due at the same time as a bot's, and any other click itself.
func (r *recipe) realBeside(click int64) int64 {
	if r.isBot(click) {
		return click - r.firstBot + r.dueBefore(clicks, r.bots.from)
	}
	return click
}
