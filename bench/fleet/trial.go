// One run: the fleet sends events, while this reads the outputs for the judge and sends budgets and heartbeats.

package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	budgetInterval = 10 * time.Millisecond
	// After the load, the run is given up when nothing has been acknowledged or read for this long.
	patience = 30 * time.Second
	// A heartbeat over an hour ahead would be rejected.
	mostFinalHeartbeats = 50
)

type trial struct {
	options *options
	recipe  *recipe
	fleet   fleet
	judge   *judge
	overdue overdue
	steps   steps
	// The client for budgets and heartbeats, which do not linger.
	control    *kgo.Client
	partitions map[string]int32
	apart      *apart
}

func (t *trial) now() time.Duration { return time.Since(t.recipe.start) }

func (t *trial) sleepUntil(elapsed time.Duration) { time.Sleep(elapsed - t.now()) }

func (t *trial) length() time.Duration { return time.Duration(t.options.seconds) * time.Second }

// send runs the fleet, and gives its progress at each whole second from the start to when it has finished or stalled.
func (t *trial) send() []progress {
	finished := make(chan struct{})
	go func() { t.fleet.run(); close(finished) }()
	samples, lastAdvance := []progress{{}}, time.Duration(0)
	for done := false; !done; {
		select {
		case <-finished:
			done = len(samples) >= t.options.seconds
		default:
		}
		t.sleepUntil(time.Duration(len(samples)) * time.Second)
		sample := t.fleet.progress()
		if sample.acked != samples[len(samples)-1].acked {
			lastAdvance = t.now()
		}
		samples = append(samples, sample)
		done = done || t.now() > max(lastAdvance, t.length())+patience
	}
	return samples
}

// run sends and judges. It leaves the judge locked, so that no more rows reach it.
func (t *trial) run() []progress {
	t.control = connect(t.options, kgo.ProducerLinger(0), kgo.RecordPartitioner(kgo.BasicConsistentPartitioner(partitionControl)))
	t.countPartitions()
	if t.options.apartFrom > 0 {
		t.apart = newApart(t.control, int32(t.options.apartFrom))
	}
	// Charges have a consumer to themselves, so that a window's burst of rows does not delay them in the client.
	go t.consume("charges")
	go t.consume("cutoffs")
	go t.consume("spend", "unbilled", "rejects")
	go t.sendBudgets()
	go t.closeWindows()
	samples := t.send()

	// Other machines may still be sending, and heartbeats from the future would make their impressions late.
	t.await(patience, func() bool { return t.judge.matchedPending == 0 })
	t.judge.Lock()
	t.judge.ending = true
	t.judge.Unlock()
	settledAt := t.now() + min(t.options.settling(), longestSettling)
	// Each round closes one more window, which also brings out the rows for events that were late.
	ts := t.recipe.start.Add(t.length() + t.options.skew + t.options.lateness).UnixMilli()
	for range mostFinalHeartbeats {
		ts += windowMs
		t.sendHeartbeats(ts, t.now())
		if t.await(2*time.Second, t.judge.balanced) || t.silentFor(patience) {
			break
		}
	}
	t.await(t.options.settling(), func() bool { return t.judge.matchedPending+t.judge.unmatchedPending == 0 || t.now() > settledAt })
	// A row that should not exist may still be on its way.
	time.Sleep(time.Second)
	t.judge.Lock()
	return samples
}

// await reports whether the condition came true before the outputs had been silent for the given time.
func (t *trial) await(silence time.Duration, condition func() bool) bool {
	for began := t.now(); t.now() < began+silence || !t.silentFor(silence); time.Sleep(50 * time.Millisecond) {
		t.judge.Lock()
		met := condition()
		t.judge.Unlock()
		if met {
			return true
		}
	}
	return false
}

func (t *trial) silentFor(silence time.Duration) bool {
	t.judge.Lock()
	defer t.judge.Unlock()
	return t.now() > t.judge.lastHeard+silence
}

func (t *trial) consume(outputs ...string) {
	client := connect(t.options, kgo.ConsumeTopics(outputs...), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	for {
		fetches := client.PollFetches(context.Background())
		now := t.now()
		fetches.EachError(func(topic string, partition int32, err error) {
			log.Printf("reading partition %d of %s: %v", partition, topic, err)
		})
		t.judge.Lock()
		fetches.EachRecord(func(record *kgo.Record) {
			t.judge.read(record.Topic, record.Key, record.Value, now)
			if t.apart != nil && record.Topic == "charges" && t.judge.lastChargeDue >= time.Duration(t.options.warmup)*time.Second {
				t.apart.note(record, now-t.judge.lastChargeDue)
			}
		})
		t.judge.Unlock()
	}
}

func describeTopics(client *kgo.Client) (*kmsg.MetadataResponse, error) {
	request := kmsg.NewPtrMetadataRequest()
	for _, topic := range topics {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &topic})
	}
	response, err := request.RequestWith(context.Background(), client)
	if err != nil {
		return nil, fmt.Errorf("no broker answers: %w", err)
	}
	for _, topic := range response.Topics {
		if len(topic.Partitions) == 0 {
			return nil, fmt.Errorf("the topic %s does not exist; start the billing job first", *topic.Topic)
		}
	}
	return response, nil
}

func (t *trial) countPartitions() {
	response, err := describeTopics(t.control)
	if err != nil {
		log.Fatal(err)
	}
	t.partitions = map[string]int32{}
	for _, topic := range response.Topics {
		t.partitions[*topic.Topic] = int32(len(topic.Partitions))
	}
}

// partitionControl sends a budget where its key belongs, and a heartbeat to the partition that it names.
func partitionControl(topic string) func(*kgo.Record, int) int {
	if topic == "budgets" {
		return kgo.StickyKeyPartitioner(nil).ForTopic(topic).Partition
	}
	return func(record *kgo.Record, _ int) int { return int(record.Partition) }
}

func (t *trial) produce(record *kgo.Record) {
	t.control.Produce(context.Background(), record, func(_ *kgo.Record, err error) {
		if err != nil {
			log.Fatalf("a record for %s was refused: %v", record.Topic, err)
		}
	})
}

func (t *trial) sendBudgets() {
	random := rand.New(rand.NewPCG(t.options.seed, 0))
	for due := budgetInterval; due < t.length(); due += budgetInterval {
		t.sleepUntil(due)
		t.judge.Lock()
		advertiser, amount, ok := t.judge.arm(random, due)
		t.judge.Unlock()
		if ok {
			t.produce(&kgo.Record{Topic: "budgets", Key: fmt.Appendf(nil, "a%d", advertiser), Value: fmt.Appendf(nil,
				`{"advertiser":"a%d","budget":%d,"ts":%d}`, advertiser, amount, t.recipe.start.Add(due).UnixMilli())})
		}
	}
}

// closeWindows sends heartbeats at the first moment that an event could close each window. So the judge knows when the
// window closed, even if a client leaves a partition idle, as it may with keyless bids.
func (t *trial) closeWindows() {
	for ts := t.judge.windows[0].startMs + windowMs + t.options.lateness.Milliseconds(); ; ts += windowMs {
		due := t.judge.sinceStart(ts)
		t.sleepUntil(due)
		t.sendHeartbeats(ts, due)
	}
}

func (t *trial) sendHeartbeats(ts int64, due time.Duration) {
	t.judge.Lock()
	t.judge.noteHeartbeats(ts, due)
	t.judge.Unlock()
	value := fmt.Appendf(nil, `{"heartbeat":true,"ts":%d}`, ts)
	for topic, count := range t.partitions {
		for partition := range count {
			t.produce(&kgo.Record{Topic: topic, Partition: partition, Value: value})
		}
	}
}
