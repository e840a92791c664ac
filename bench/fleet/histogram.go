// A histogram of waits, of fixed size, whose quantiles are at most 1% too high.

package main

import (
	"math"
	"math/bits"
	"time"
)

// Each doubling of the wait, in microseconds, is split into 2^precision buckets.
const precision = 7

type histogram struct {
	buckets [32 << precision]uint32
	count   int64
	longest time.Duration
}

func (h *histogram) add(wait time.Duration) {
	micros := uint64(max(wait.Microseconds(), 0))
	shift := max(bits.Len64(micros)-precision-1, 0)
	h.buckets[shift<<precision+int(micros>>shift)]++
	h.count++
	h.longest = max(h.longest, wait)
}

func merged(parts []histogram) *histogram {
	sum := &histogram{}
	for i := range parts {
		for bucket, count := range &parts[i].buckets {
			sum.buckets[bucket] += count
		}
		sum.count += parts[i].count
		sum.longest = max(sum.longest, parts[i].longest)
	}
	return sum
}

// quantileMs is 0 for an empty histogram.
func (h *histogram) quantileMs(quantile float64) float64 {
	left := int64(math.Ceil(quantile * float64(h.count)))
	for bucket, count := range &h.buckets {
		if left -= int64(count); left <= 0 {
			shift := max(bucket>>precision-1, 0)
			highest := (bucket-shift<<precision+1)<<shift - 1
			return milliseconds(min(time.Duration(highest)*time.Microsecond, h.longest))
		}
	}
	panic("the buckets add up to less than the count")
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()/10) / 100 }
