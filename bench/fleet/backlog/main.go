// Backlog fills a topic with records of 1 KB, or reads all of it and checks every record. See bench/backlog.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const recordBytes = 1000

var (
	brokers    = flag.String("brokers", "127.0.0.1:9092", "host:port")
	partitions = flag.Int64("partitions", 12, "of the topic")
	megabytes  = flag.Int64("megabytes", 2000, "the size of the topic")
	readers    = flag.Int("readers", 0, "read the topic with so many clients at once, instead of filling it")
	topic      = flag.String("topic", "backlog", "its name")
	seconds    = flag.Int("seconds", 0, "go on filling, or read again and again, for just so long")
	// The records that were acknowledged or read.
	moved atomic.Int64
	noise = make([]byte, 16<<20)
)

func connect(more ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(more, kgo.SeedBrokers(*brokers), kgo.MetadataMinAge(100*time.Millisecond))...)
	if err != nil {
		log.Fatal(err)
	}
	return client
}

func records() int64 { return *megabytes * 1e6 / recordBytes }

func value(n int64) []byte {
	return noise[n*1009%int64(len(noise)-recordBytes):][:recordBytes]
}

func fill() {
	client := connect(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(5*time.Millisecond),
		kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.MaxBufferedRecords(50_000), kgo.UnknownTopicRetries(100))
	create := kmsg.NewPtrCreateTopicsRequest()
	create.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: *topic, NumPartitions: int32(*partitions), ReplicationFactor: 3}}
	if answer, err := create.RequestWith(context.Background(), client); err != nil || answer.Topics[0].ErrorCode != 0 {
		log.Fatalf("cannot create the topic: %v %v", answer, err)
	}
	for n := int64(0); n < records() || *seconds > 0; n++ {
		record := &kgo.Record{Topic: *topic, Partition: int32(n % *partitions), Value: value(n)}
		client.Produce(context.Background(), record, func(_ *kgo.Record, err error) {
			if err != nil {
				log.Fatalf("a record was refused: %v", err)
			}
			moved.Add(1)
		})
	}
	if err := client.Flush(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func read() {
	client, next := connect(kgo.ConsumeTopics(*topic)), make([]int64, *partitions)
	defer client.Close()
	for left := records(); left > 0; {
		fetches := client.PollFetches(context.Background())
		if err := fetches.Err(); err != nil {
			log.Fatal(err)
		}
		fetches.EachRecord(func(record *kgo.Record) {
			n := record.Offset**partitions + int64(record.Partition)
			if record.Offset != next[record.Partition] || !bytes.Equal(record.Value, value(n)) {
				log.Fatalf("partition %d has a wrong record at offset %d", record.Partition, record.Offset)
			}
			next[record.Partition]++
			left--
		})
		moved.Add(int64(fetches.NumRecords()))
	}
}

func main() {
	flag.Parse()
	random := rand.NewPCG(1, 2)
	for at := 0; at < len(noise); at += 8 {
		binary.LittleEndian.PutUint64(noise[at:], random.Uint64())
	}
	start := time.Now()
	var working sync.WaitGroup
	if *readers == 0 {
		working.Go(fill)
	}
	for range *readers {
		working.Go(func() {
			for read(); *seconds > 0; {
				read()
			}
		})
	}
	if *seconds > 0 {
		time.Sleep(time.Duration(*seconds) * time.Second)
	} else {
		working.Wait()
	}
	fmt.Printf("%.0f MB/s\n", float64(moved.Load()*recordBytes)/1e6/time.Since(start).Seconds())
}
