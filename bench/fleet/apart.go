// The waits of the charges that have nothing to do with one broker, for runs in which that broker fails.

package main

import (
	"context"
	"log"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

type apart struct {
	// For each partition of clicks and of charges, whether the broker led it at the start.
	led         map[string][]bool
	partitioner kgo.TopicPartitioner
	waits       histogram
}

func newApart(client *kgo.Client, broker int32) *apart {
	response, err := kmsg.NewPtrMetadataRequest().RequestWith(context.Background(), client)
	if err != nil {
		log.Fatalf("cannot learn which partitions broker %d leads: %v", broker, err)
	}
	a := &apart{led: map[string][]bool{}, partitioner: kgo.StickyKeyPartitioner(nil).ForTopic("clicks")}
	for _, topic := range response.Topics {
		led := make([]bool, len(topic.Partitions))
		for _, partition := range topic.Partitions {
			led[partition.Partition] = partition.Leader == broker
		}
		a.led[*topic.Topic] = led
	}
	return a
}

// note counts a charge's wait, unless the broker led its partition or its click's.
func (a *apart) note(charge *kgo.Record, wait time.Duration) {
	click := &kgo.Record{Key: parseRow(charge.Value).impressionID}
	if !a.led["charges"][charge.Partition] && !a.led["clicks"][a.partitioner.Partition(click, len(a.led["clicks"]))] {
		a.waits.add(wait)
	}
}
