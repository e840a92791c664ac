// The fleet: franz-go producers that send the recipe's events when they are due, whatever has been answered.

package main

import (
	"context"
	"log"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// A sending goroutine wakes this often and sends all that is due. The wait counts toward latency.
	tick = 500 * time.Microsecond
	// Producers of one kind share at most this many sending goroutines.
	mostSenders = 16
	// Producers of one kind buffer this many records between them, and then block.
	bufferedRecords = 2_000_000
)

// A fleet sends events, and says how far it has come.
type fleet interface {
	// run returns when every event has been acknowledged. An event that is refused ends the program.
	run()
	progress() progress
}

// noFleet is the fleet of a machine that only judges.
type noFleet struct{}

func (noFleet) run()               {}
func (noFleet) progress() progress { return progress{} }

type progress struct {
	acked     [streamCount]int64
	wireBytes int64
	// The longest that an impression took from being due to being acknowledged.
	slowestImpression time.Duration
}

func connect(o *options, more ...kgo.Opt) *kgo.Client {
	if o.quickFailover {
		more = append(more, kgo.ProduceRequestTimeout(1250*time.Millisecond), kgo.FetchMaxWait(1250*time.Millisecond),
			kgo.RequestTimeoutOverhead(750*time.Millisecond), kgo.Dialer(shunningDialer(750*time.Millisecond, 250*time.Millisecond)),
			kgo.MetadataMinAge(20*time.Millisecond), kgo.MetadataMaxAge(time.Second),
			kgo.RetryBackoffFn(func(int) time.Duration { return 20 * time.Millisecond }))
	}
	client, err := kgo.NewClient(append(more, kgo.SeedBrokers(strings.Split(o.brokers, ",")...),
		kgo.ProducerBatchCompression(kgo.Lz4Compression()))...)
	if err != nil {
		log.Fatal(err)
	}
	return client
}

// A role is a kind of producer: which streams it sends, and with what linger.
type role struct {
	streams []stream
	linger  time.Duration
}

func roles(o *options) []role {
	all := []role{{[]stream{impressions}, o.linger}}
	if o.separateBids {
		all = append(all, role{[]stream{bids}, o.linger})
	} else {
		all[0].streams = append(all[0].streams, bids)
	}
	if o.separateClicks {
		all = append(all, role{[]stream{clicks}, o.clickLinger})
	} else {
		all[0].streams = append(all[0].streams, clicks)
	}
	return all
}

// A group is the producers that one thread drives. They have one role, so that blocked bids never hold up separate clicks.
type group struct {
	role
	indexes []int64
}

func groups(o *options) (all []group) {
	for _, kind := range roles(o) {
		ofKind := make([]group, min(mostSenders, o.ownProducers()))
		for nth := range o.ownProducers() {
			g := &ofKind[nth%int64(len(ofKind))]
			g.role, g.indexes = kind, append(g.indexes, o.share+nth*o.shares)
		}
		all = append(all, ofKind...)
	}
	return all
}

// A producer is one client. Of each of its streams, producer p of N sends events p, p+N, p+2N and so on.
type producer struct {
	client  *kgo.Client
	streams []stream
	next    [streamCount]int64
	onAck   [streamCount]func(*kgo.Record, error)
	tally
}

// A tally is one producer's progress.
type tally struct {
	acked             [streamCount]atomic.Int64
	wireBytes         atomic.Int64
	slowestImpression atomic.Int64
}

// isOverdue notes how long an event took to be acknowledged, and reports whether the judge must hear of that.
func (t *tally) isOverdue(o *options, s stream, wait time.Duration) bool {
	if s == impressions && int64(wait) > t.slowestImpression.Load() {
		t.slowestImpression.Store(int64(wait))
	}
	return s != bids && wait > o.grace && o.grace > 0
}

func (t *tally) addTo(sum *progress) {
	for s := range streamCount {
		sum.acked[s] += t.acked[s].Load()
	}
	sum.wireBytes += t.wireBytes.Load()
	sum.slowestImpression = max(sum.slowestImpression, time.Duration(t.slowestImpression.Load()))
}

var spareRecords = sync.Pool{New: func() any { return &kgo.Record{Value: make([]byte, 0, 112)} }}

func connectProducer(o *options, linger time.Duration, t *tally) *kgo.Client {
	settings := []kgo.Opt{kgo.ProducerLinger(linger), kgo.WithHooks(t),
		kgo.MaxBufferedRecords(int(max(10_000, bufferedRecords/o.producers)))}
	if o.misplace {
		settings = append(settings, misplacing())
	}
	return connect(o, settings...)
}

func newProducer(o *options, r *recipe, late *overdue, steps *steps, kind role, index int64) *producer {
	p := &producer{streams: kind.streams}
	p.client = connectProducer(o, kind.linger, &p.tally)
	for _, s := range kind.streams {
		p.next[s] = index
		// The client makes these calls one at a time.
		p.onAck[s] = func(record *kgo.Record, err error) {
			if err != nil {
				log.Fatalf("a record for %s was refused: %v", topics[s], err)
			}
			if s != bids {
				if wait := time.Since(record.Timestamp); p.isOverdue(o, s, wait) {
					late.note(o, r, s, record.Value, wait)
				}
			}
			if p.acked[s].Add(1)%timedClicks == 0 && s == clicks && o.timeline {
				steps.noteAcknowledged(record.Timestamp.Sub(r.start), time.Since(record.Timestamp))
			}
			spareRecords.Put(record)
		}
	}
	return p
}

// OnBrokerWrite counts the bytes of produce requests, with their headers and retries.
func (t *tally) OnBrokerWrite(_ kgo.BrokerMetadata, key int16, written int, _, _ time.Duration, _ error) {
	if key == kmsg.Produce.Int16() {
		t.wireBytes.Add(int64(written))
	}
}

type franzFleet struct {
	options *options
	recipe  *recipe
	groups  [][]*producer
	steps   *steps
}

func newFranzFleet(o *options, r *recipe, late *overdue, steps *steps) *franzFleet {
	f := &franzFleet{options: o, recipe: r, steps: steps}
	for _, g := range groups(o) {
		var producers []*producer
		for _, index := range g.indexes {
			producers = append(producers, newProducer(o, r, late, steps, g.role, index))
		}
		f.groups = append(f.groups, producers)
	}
	return f
}

func (f *franzFleet) run() {
	var senders sync.WaitGroup
	for _, group := range f.groups {
		senders.Go(func() { f.send(group) })
	}
	senders.Wait()
}

// pace calls step at each tick of the load, with the time up to which events are to be sent.
func pace(o *options, r *recipe, steps *steps, longestStep time.Duration, step func(elapsed time.Duration)) {
	end := time.Duration(o.seconds) * time.Second
	time.Sleep(time.Until(r.start))
	// A sender that is behind catches up in short steps, so that its streams and producers stay level with each other.
	for sent := time.Duration(0); sent < end; {
		time.Sleep(time.Until(r.start.Add(sent + tick)))
		if o.timeline {
			steps.noteSent(sent, time.Since(r.start)-sent)
		}
		sent = min(time.Since(r.start), sent+longestStep, end)
		step(sent)
	}
}

func (f *franzFleet) send(group []*producer) {
	pace(f.options, f.recipe, f.steps, 4*tick, func(elapsed time.Duration) {
		for _, p := range group {
			f.sendDue(p, elapsed)
		}
	})
	for _, p := range group {
		if err := p.client.Flush(context.Background()); err != nil {
			log.Fatal(err)
		}
	}
}

func (f *franzFleet) sendDue(p *producer, elapsed time.Duration) {
	for _, s := range p.streams {
		n, end := p.next[s], f.recipe.dueBefore(s, elapsed)
		for ; n < end; n += f.options.producers {
			record, ts := spareRecords.Get().(*kgo.Record), f.recipe.ts(s, n)
			key, value := f.recipe.appendEvent(record.Value[:0], s, n, ts)
			if s == bids && !f.options.keyedBids {
				key = nil
			}
			*record = kgo.Record{Topic: topics[s], Key: key, Value: value, Timestamp: time.UnixMilli(ts)}
			p.client.Produce(context.Background(), record, p.onAck[s])
		}
		p.next[s] = n
	}
}

func (f *franzFleet) progress() (sum progress) {
	for _, group := range f.groups {
		for _, p := range group {
			p.addTo(&sum)
		}
	}
	return sum
}
