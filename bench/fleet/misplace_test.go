package main

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestMisplacedKeysGoFromEveryPartitionToEveryOther(t *testing.T) {
	const partitions = 7
	usual, routes := kgo.StickyKeyPartitioner(nil).ForTopic("clicks"), map[[2]int]bool{}
	for n := range uint64(2000) {
		key := appendID(nil, n*idFactor)
		own, other := usual.Partition(&kgo.Record{Key: key}, partitions), otherPartition(key, partitions)
		if routes[[2]int{own, other}] = true; own == other {
			t.Fatalf("%s stays in partition %d", key, own)
		}
	}
	if len(routes) != partitions*(partitions-1) {
		t.Errorf("only %d routes were taken", len(routes))
	}
}
