// Rule 6: a click may lose its charge only if it or its impression was overdue, and behind the watermark as well. That
// depends on the order in which a partition got the events of all producers, which no sender knows.
// So it is proved from the input partitions themselves.

package main

import (
	"context"
	"log"
	"math"

	"github.com/twmb/franz-go/pkg/kgo"
)

// A lateness is the search for proof that each click which lost its charge was allowed to.
type lateness struct {
	options *options
	recipe  *recipe
	overdue *overdue
	// The clicks that have no proof yet, by the id of their impression.
	unproved map[uint64][]int64
	proved   map[int64]bool
	// The greatest ts so far in each partition. If the start of one has been trimmed, this is too low, which proves less.
	greatest map[inputPartition]int64
}

type inputPartition struct {
	stream stream
	index  int32
}

// newLateness finds the clicks that are no_impression although their impression was sent.
func (j *judge) newLateness(late *overdue) *lateness {
	l := &lateness{j.options, j.recipe, late, map[uint64][]int64{}, map[int64]bool{}, map[inputPartition]int64{}}
	for n, got := range j.outcomes {
		if got != noImpression {
			continue
		}
		if impression, expected := j.recipe.click(int64(n)); expected != noImpression {
			l.unproved[impression] = append(l.unproved[impression], int64(n))
		}
	}
	return l
}

// read takes a partition's next record.
func (l *lateness) read(partition inputPartition, value []byte) {
	event := l.recipe.parseEvent(value)
	watermark := int64(math.MinInt64)
	if greatest, isKnown := l.greatest[partition]; isKnown {
		watermark = greatest - l.options.lateness.Milliseconds()
	}
	l.greatest[partition] = max(l.greatest[partition], event.ts)

	if impression, isEvent := l.recipe.parseID(event.impressionID); isEvent && len(l.unproved[impression]) > 0 {
		shown, _ := l.recipe.number(impressions, impression)
		expiry := l.recipe.ts(impressions, shown) + l.options.attribution.Milliseconds()
		var rest []int64
		for _, n := range l.unproved[impression] {
			impressionWasLate := partition.stream == impressions && watermark > l.recipe.ts(clicks, n)+l.options.skew.Milliseconds()
			clickWasLate := partition.stream == clicks && watermark > expiry && l.recipe.isClick(&event, n)
			// With no grace, a job goes by the watermark alone.
			wasOverdue := l.options.grace == 0 || l.overdue.has(partition.stream, n)
			if wasOverdue && (impressionWasLate || clickWasLate) {
				l.proved[n] = true
			} else {
				rest = append(rest, n)
			}
		}
		if l.unproved[impression] = rest; rest == nil {
			delete(l.unproved, impression)
		}
	}
}

// proveLateness reads the inputs until each lost charge has its proof, or there is no more input. Usually none is lost.
func (t *trial) proveLateness() map[int64]bool {
	l := t.judge.newLateness(&t.overdue)
	for _, s := range []stream{impressions, clicks} {
		if len(l.unproved) > 0 {
			log.Printf("reading %s, to see whether the clicks of %d impressions were rightly unbilled", topics[s], len(l.unproved))
			l.readStream(s, int(t.partitions[topics[s]]))
		}
	}
	return l.proved
}

func (l *lateness) readStream(s stream, partitions int) {
	client := connect(l.options, kgo.ConsumeTopics(topics[s]))
	defer client.Close()
	ended := map[int32]bool{}
	for len(l.unproved) > 0 && len(ended) < partitions {
		waiting, cancel := context.WithTimeout(context.Background(), patience)
		fetches := client.PollFetches(waiting)
		cancel()
		if fetches.NumRecords() == 0 && waiting.Err() == context.DeadlineExceeded {
			return
		}
		fetches.EachPartition(func(fetched kgo.FetchTopicPartition) {
			for _, record := range fetched.Records {
				l.read(inputPartition{s, record.Partition}, record.Value)
				if record.Offset+1 >= fetched.HighWatermark {
					ended[record.Partition] = true
				}
			}
		})
	}
}
