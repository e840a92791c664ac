package main

import (
	"bytes"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAnEncodedLoadHasEachEventOnceInSequenceWhereFranzGoWouldPutIt(t *testing.T) {
	o := &options{rate: 100_000, producers: 2, seconds: 1, linger: 5 * time.Millisecond, startMs: 1_800_000_000_000}
	r, partitioner := newRecipe(o), kgo.StickyKeyPartitioner(nil).ForTopic("")
	seen := map[string]bool{}
	for index := range o.producers {
		rounds, sequences := make(chan round), [streamCount][7]int32{}
		go newEncoder(o, r, index).encodeAll(roles(o)[0], index, [streamCount]int{7, 7, 7}, rounds)
		for round := range rounds {
			for _, b := range round.batches {
				var header kmsg.RecordBatch
				fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{}, &kmsg.FetchResponseTopicPartition{RecordBatches: b.bytes}, kgo.DefaultDecompressor(), nil)
				if header.ReadFrom(b.bytes) != nil || header.FirstSequence != sequences[b.stream][b.partition] || len(fetched.Records) != len(b.events) {
					t.Fatalf("a batch cannot be read, or is out of sequence: %v", fetched.Err)
				}
				sequences[b.stream][b.partition] += header.NumRecords
				for i, record := range fetched.Records {
					_, value := r.appendEvent(nil, b.stream, b.events[i], record.Timestamp.UnixMilli())
					isMisplaced := b.stream != bids && partitioner.Partition(record, 7) != int(b.partition)
					if !bytes.Equal(record.Value, value) || seen[string(value)] || isMisplaced || r.due(b.stream, b.events[i]) > round.due {
						t.Fatalf("%s is wrong, repeated, misplaced or early", record.Value)
					}
					seen[string(value)] = true
				}
			}
		}
	}
	if len(seen) != 100_000 {
		t.Fatalf("there are %d events", len(seen))
	}
}
