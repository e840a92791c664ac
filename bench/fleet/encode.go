// A load that is encoded before it is due, for rates at which a real client would fill the machine by itself.
// The batches are those that franz-go would send: one for each partition and linger, numbered, and compressed if that helps.

package main

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"log"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// Bids without a key stay with a partition for about 64 KiB, as franz-go's do.
	stickyBids = 700
	// The places of a batch's length and checksum, and of what each of those covers.
	lengthAt, lengthFrom, checksumAt, checksumFrom = 8, 12, 17, 21
	batchHeaderBytes                               = 61
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type batch struct {
	stream    stream
	partition int32
	sequence  int32
	// The numbers of its events.
	events []int64
	bytes  []byte
	// Once it has been sent, it must stay as it is.
	wasSent bool
}

// A round is what one producer has gathered at the end of one linger.
type round struct {
	due     time.Duration
	batches []batch
}

// An encoder turns one producer's events into batches. It is for one goroutine.
type encoder struct {
	options                *options
	recipe                 *recipe
	producerID             int64
	compressor             kgo.Compressor
	value, record, records []byte
	compressed             bytes.Buffer
}

func newEncoder(o *options, r *recipe, producerID int64) *encoder {
	compressor, err := kgo.DefaultCompressor(kgo.Lz4Compression())
	if err != nil {
		log.Fatal(err)
	}
	return &encoder{options: o, recipe: r, producerID: producerID, compressor: compressor}
}

// encode fills in the batch's bytes.
func (e *encoder) encode(b *batch) {
	firstTs, ts := e.recipe.ts(b.stream, b.events[0]), int64(0)
	e.records = e.records[:0]
	for index, n := range b.events {
		var key []byte
		ts = e.recipe.ts(b.stream, n)
		key, e.value = e.recipe.appendEvent(e.value[:0], b.stream, n, ts)
		record := binary.AppendVarint(binary.AppendVarint(append(e.record[:0], 0), ts-firstTs), int64(index))
		if b.stream == bids && !e.options.keyedBids {
			record = binary.AppendVarint(record, -1)
		} else {
			record = append(binary.AppendVarint(record, int64(len(key))), key...)
		}
		e.record = binary.AppendVarint(record, int64(len(e.value)))
		e.records = binary.AppendVarint(e.records, int64(len(e.record)+len(e.value)+1))
		e.records = append(append(append(e.records, e.record...), e.value...), 0)
	}
	whole := kmsg.RecordBatch{PartitionLeaderEpoch: -1, Magic: 2, LastOffsetDelta: int32(len(b.events) - 1), FirstTimestamp: firstTs,
		MaxTimestamp: ts, ProducerID: e.producerID, FirstSequence: b.sequence, NumRecords: int32(len(b.events)), Records: e.records}
	// A single record never shrinks.
	if len(b.events) > 1 {
		e.compressed.Reset()
		if compressed, codec := e.compressor.Compress(&e.compressed, e.records); compressed != nil && len(compressed) < len(e.records) {
			whole.Records, whole.Attributes = compressed, int16(codec)
		}
	}
	b.bytes = whole.AppendTo(make([]byte, 0, batchHeaderBytes+len(whole.Records)))
	binary.BigEndian.PutUint32(b.bytes[lengthAt:], uint32(len(b.bytes)-lengthFrom))
	binary.BigEndian.PutUint32(b.bytes[checksumAt:], crc32.Checksum(b.bytes[checksumFrom:], castagnoli))
}

func (e *encoder) partitionOf(s stream, n int64, partitions int) int {
	id := e.recipe.id(s, n)
	if s == clicks {
		id, _ = e.recipe.click(n)
	} else if producers := e.options.producers; s == bids && !e.options.keyedBids {
		return int(mix(e.recipe.id(s, n/producers/stickyBids*producers+n%producers)) % uint64(partitions))
	}
	var key [idLength]byte
	return int(murmur2(appendID(key[:0], id))&0x7fffffff) % partitions
}

// encodeAll makes the rounds of producer `index`, as far ahead as the channel has room, and closes that.
func (e *encoder) encodeAll(kind role, index int64, partitions [streamCount]int, rounds chan<- round) {
	var open [streamCount][]batch
	next := [streamCount]int64{index, index, index}
	for _, s := range kind.streams {
		for partition := range partitions[s] {
			open[s] = append(open[s], batch{stream: s, partition: int32(partition)})
		}
	}
	end, period := time.Duration(e.options.seconds)*time.Second, max(kind.linger, tick)
	// Producers are spread evenly over the period.
	for due := period * time.Duration(index) / time.Duration(e.options.producers); due < end+period; due += period {
		r := round{due: due}
		for _, s := range kind.streams {
			count := 0
			for last := e.recipe.dueBefore(s, min(due, end)); next[s] < last; next[s] += e.options.producers {
				b := &open[s][e.partitionOf(s, next[s], partitions[s])]
				b.events, count = append(b.events, next[s]), count+1
			}
			events := make([]int64, count)
			for i := range open[s] {
				if b := &open[s][i]; len(b.events) > 0 {
					full, size := *b, copy(events, b.events)
					full.events, events = events[:size:size], events[size:]
					e.encode(&full)
					r.batches = append(r.batches, full)
					b.sequence, b.events = (b.sequence+int32(size))&0x7fffffff, b.events[:0]
				}
			}
		}
		rounds <- r
	}
	close(rounds)
}
