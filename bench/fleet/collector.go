// Collecting garbage without stopping the senders, whose delays count as the cluster's latency.

package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// The live heap is small, so without this allowance the collector would run many times a second.
const garbageBytes = 1 << 30

// collectGarbage takes the place of Go's pacer, which starts a collection so late that every goroutine which
// allocates is made to help with it.
func collectGarbage() {
	debug.SetGCPercent(-1)
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	for range time.Tick(50 * time.Millisecond) {
		metrics.Read(heap)
		if heap[0].Value.Uint64() > 3*heap[1].Value.Uint64()+garbageBytes {
			runtime.GC()
		}
	}
}
