// Producers that send batches which were encoded beforehand. Like a real client, each has at most five requests open on a
// connection, joins the batches that are waiting meanwhile, and sends again, in order, what has failed.

package main

import (
	"context"
	"log"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	openRequests = 5
	// About a megabyte before compression.
	mostBatchEvents  = 9_000
	mostRequestBytes = 16 << 20
)

type encodedFleet struct {
	producers []*encodedProducer
}

// A queue has one partition's batches that are due and not acknowledged.
type queue struct {
	batches []*batch
	// So many are unanswered, all on this link.
	open int
	link *link
	// After a failure, nothing is sent until all are answered and the leaders have been asked for again.
	failedAt *leaders
	failed   bool
}

type encodedProducer struct {
	tally
	*encoder
	late      *overdue
	directory *directory
	rounds    chan round
	queues    [streamCount][]queue
	// How many events the queues hold.
	buffered int64
	links    map[string]*link
	answers  chan answer
}

func newEncodedFleet(o *options, r *recipe, late *overdue) *encodedFleet {
	client := connect(o)
	f, d := &encodedFleet{}, newDirectory(client)
	for _, g := range groups(o) {
		for _, index := range g.indexes {
			identity, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(context.Background(), client)
			if err == nil {
				err = kerr.ErrorForCode(identity.ErrorCode)
			}
			if err != nil {
				log.Fatalf("asking for a producer's id: %v", err)
			}
			p := &encodedProducer{encoder: newEncoder(o, r, identity.ProducerID), late: late, directory: d, links: map[string]*link{},
				rounds: make(chan round, o.encodeAhead/max(g.linger, tick)), answers: make(chan answer, 64)}
			var partitions [streamCount]int
			for _, s := range g.streams {
				partitions[s] = len(d.current.Load()[s])
				p.queues[s] = make([]queue, partitions[s])
			}
			go newEncoder(o, r, identity.ProducerID).encodeAll(g.role, index, partitions, p.rounds)
			f.producers = append(f.producers, p)
		}
	}
	return f
}

func (f *encodedFleet) run() {
	var producers sync.WaitGroup
	for _, p := range f.producers {
		producers.Go(p.run)
	}
	producers.Wait()
}

func (f *encodedFleet) progress() (sum progress) {
	for _, p := range f.producers {
		p.addTo(&sum)
	}
	return sum
}

func (p *encodedProducer) run() {
	next, more := <-p.rounds
	timer := time.NewTimer(0)
	for more || p.buffered > 0 {
		hasRoom := func() bool { return more && p.buffered < max(10_000, bufferedRecords/p.options.producers) }
		for ; hasRoom() && next.due <= time.Since(p.recipe.start); next, more = <-p.rounds {
			for i := range next.batches {
				b := &next.batches[i]
				q := &p.queues[b.stream][b.partition]
				q.batches, p.buffered = append(q.batches, b), p.buffered+int64(len(b.events))
			}
		}
		p.send()
		if hasRoom() {
			timer.Reset(time.Until(p.recipe.start.Add(next.due)))
		} else {
			timer.Reset(retryPause)
		}
		select {
		case <-timer.C:
		case a := <-p.answers:
			p.settle(a)
		}
	}
}

// send gives each broker that has room one request, with a batch for each of its partitions that has any.
func (p *encodedProducer) send() {
	known := p.directory.current.Load()
	for s, queues := range p.queues {
		for partition := range queues {
			q := &queues[partition]
			if q.open == len(q.batches) {
				continue
			} else if q.failed && (q.open > 0 || q.failedAt == known) || known[s][partition] == "" {
				p.directory.refresh()
				continue
			}
			if address := known[s][partition]; q.open == 0 && (q.failed || q.link == nil || q.link.broken || q.link.address != address) {
				if p.links[address] == nil || p.links[address].broken {
					p.links[address] = newLink(p.options, address, &p.tally, p.answers)
				}
				q.link, q.failed = p.links[address], false
			}
			if l := q.link; !l.broken && len(l.open) < openRequests && l.nextBytes < mostRequestBytes {
				b := p.takeNext(q)
				l.next, l.nextBytes = append(l.next, b), l.nextBytes+len(b.bytes)
			}
		}
	}
	for _, l := range p.links {
		l.flush()
	}
}

// takeNext gives the queue's first batch that is not open, joined with those behind it unless it is a retry.
func (p *encodedProducer) takeNext(q *queue) *batch {
	b, end := q.batches[q.open], q.open+1
	q.open++
	for ; !b.wasSent && end < len(q.batches) && len(b.events)+len(q.batches[end].events) <= mostBatchEvents; end++ {
		b.events = append(b.events, q.batches[end].events...)
	}
	if end > q.open {
		p.encode(b)
		q.batches = append(q.batches[:q.open], q.batches[end:]...)
	}
	b.wasSent = true
	return b
}

func (p *encodedProducer) settle(a answer) {
	now := time.Since(p.recipe.start)
	a.link.settle(a.response, func(b *batch, err error) {
		q := &p.queues[b.stream][b.partition]
		q.open--
		switch {
		case q.failed:
		case err == nil || err == kerr.DuplicateSequenceNumber:
			q.batches[0], q.batches = nil, q.batches[1:]
			p.acknowledge(b, now)
		case kerr.IsRetriable(err):
			q.failed, q.failedAt = true, p.directory.current.Load()
		default:
			log.Fatalf("a batch for %s was refused: %v", topics[b.stream], err)
		}
	})
}

func (p *encodedProducer) acknowledge(b *batch, now time.Duration) {
	p.buffered -= int64(len(b.events))
	p.acked[b.stream].Add(int64(len(b.events)))
	// The first event has waited longest.
	for _, n := range b.events {
		wait := now - p.recipe.due(b.stream, n).Truncate(time.Millisecond)
		if !p.isOverdue(p.options, b.stream, wait) {
			break
		}
		_, p.value = p.recipe.appendEvent(p.value[:0], b.stream, n, p.recipe.ts(b.stream, n))
		p.late.note(p.options, p.recipe, b.stream, p.value, wait)
	}
}
