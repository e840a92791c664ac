// Rule 8: a partitioner that puts no key where the job expects it, so that the job must forward every event.

package main

import (
	"encoding/binary"

	"github.com/twmb/franz-go/pkg/kgo"
)

// misplacing treats records without a key as franz-go does by default.
func misplacing() kgo.Opt {
	return kgo.RecordPartitioner(kgo.UniformBytesPartitioner(64<<10, true, true, otherPartition))
}

// otherPartition spreads the keys of each partition evenly over all the others.
func otherPartition(key []byte, partitions int) int {
	hash := murmur2(key)
	own, distance := int(hash&0x7fffffff)%partitions, 1+int(mix(uint64(hash))>>33)%max(1, partitions-1)
	return (own + distance) % partitions
}

// murmur2 is Kafka's hash, for keys whose length is a multiple of four, as idLength is.
func murmur2(key []byte) uint32 {
	const factor = 0x5bd1e995
	hash := 0x9747b28c ^ uint32(len(key))
	for ; len(key) >= 4; key = key[4:] {
		word := binary.LittleEndian.Uint32(key) * factor
		hash = hash*factor ^ (word^word>>24)*factor
	}
	hash = (hash ^ hash>>13) * factor
	return hash ^ hash>>15
}
