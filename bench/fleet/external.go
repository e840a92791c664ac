// A fleet in another program, for clients that are not written in Go. See clients/.
//
// The program gets a plan on its standard input, as words:
//
//	brokers, start in ms since the epoch, seconds, rate, salt, producers, duplicateLag, 1 if bids are keyed
//	the 14 clickLags, and the 9,000 zipfEnds
//	the number of sending threads, and for each: linger in ms, a bit for each of its streams,
//	the number of its producers, and their indexes
//
// It prints its progress every 10 ms and once at the end, as a line: bids, impressions and clicks acknowledged, bytes
// sent, and the longest wait of an impression in ms. It ends when its standard output is closed.

package main

import (
	"bufio"
	"bytes"
	"fmt"
	"log"
	"os"
	"os/exec"
	"sync/atomic"
	"time"
)

type externalFleet struct {
	command *exec.Cmd
	latest  atomic.Pointer[progress]
}

func newExternalFleet(o *options, r *recipe) *externalFleet {
	plan, keyed := &bytes.Buffer{}, 0
	if o.keyedBids {
		keyed = 1
	}
	fmt.Fprintln(plan, o.brokers, o.startMs, o.seconds, o.rate, r.salt, o.producers, r.duplicateLag, keyed)
	for _, lag := range r.clickLags {
		fmt.Fprintln(plan, lag)
	}
	for _, end := range r.zipfEnds {
		fmt.Fprintln(plan, end)
	}
	all := groups(o)
	fmt.Fprintln(plan, len(all))
	for _, g := range all {
		streams := 0
		for _, s := range g.streams {
			streams |= 1 << s
		}
		fmt.Fprintln(plan, g.linger.Milliseconds(), streams, len(g.indexes))
		for _, index := range g.indexes {
			fmt.Fprintln(plan, index)
		}
	}
	f := &externalFleet{command: exec.Command("sh", "-c", "exec "+o.sender)}
	f.command.Stdin, f.command.Stderr = plan, os.Stderr
	f.latest.Store(&progress{})
	return f
}

func (f *externalFleet) run() {
	output, err := f.command.StdoutPipe()
	if err == nil {
		err = f.command.Start()
	}
	if err != nil {
		log.Fatalf("starting the sender: %v", err)
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		p, slowestMs := &progress{}, int64(0)
		if _, err := fmt.Sscan(lines.Text(), &p.acked[bids], &p.acked[impressions], &p.acked[clicks], &p.wireBytes, &slowestMs); err != nil {
			log.Fatalf("the sender printed %q, which is not its progress", lines.Text())
		}
		p.slowestImpression = time.Duration(slowestMs) * time.Millisecond
		f.latest.Store(p)
	}
	if err := f.command.Wait(); err != nil {
		log.Fatalf("the sender failed: %v", err)
	}
}

func (f *externalFleet) progress() progress { return *f.latest.Load() }
