// Lookups asks the nodes for billing's accounts at a steady rate, as bidders would, and checks every answer against the
// charges that it reads meanwhile. It prints one JSON object. See bench/upgrade.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

var (
	nodes   = flag.String("nodes", "127.0.0.1:9092", "host:port, or several with commas between")
	rate    = flag.Int("rate", 50_000, "lookups a second, in all")
	seconds = flag.Int("seconds", 20, "for how long they are timed")
	warmup  = flag.Int("warmup", 3, "seconds before that, at a low rate")
	idle    = flag.Int("idle", 0, "how many idle accounts there are; they get half of the lookups, evenly")
	opens   = flag.Bool("open", false, "only open those accounts")
	sources = flag.String("sources", "127.0.0.1", "local addresses, each with 50 connections to every node")
)

// point is where an account stands after one charge.
type point struct{ seq, total uint64 }

type account struct {
	sync.Mutex
	name string
	// The charges that have been read, without a gap.
	charges []point
}

func (a *account) last() point {
	a.Lock()
	defer a.Unlock()
	return a.charges[len(a.charges)-1]
}

type answer struct {
	account *account
	point
	wait time.Duration
}

// The accounts of the latest charges, so that busy advertisers are asked about most.
var recent [1 << 12]atomic.Pointer[account]
var firstCharges = make(chan []byte, 200)
var charged, stale, failed, misplaced atomic.Int64

func after(text []byte, name string) []byte {
	_, rest, _ := bytes.Cut(text, []byte(name))
	return rest[:max(0, bytes.IndexAny(rest, ",}\"\r"))]
}

func pointIn(text []byte) point {
	seq, _ := strconv.ParseUint(string(after(text, `"seq":`)), 10, 64)
	total, _ := strconv.ParseUint(string(after(text, `"total":`)), 10, 64)
	return point{seq, total}
}

func readCharges() {
	client, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(*nodes, ",")...), kgo.ConsumeTopics("charges"),
		kgo.ConsumeResetOffset(kgo.NewOffset().AtEnd()))
	if err != nil {
		log.Fatal(err)
	}
	accounts := map[string]*account{}
	for {
		client.PollFetches(context.Background()).EachRecord(func(record *kgo.Record) {
			a := accounts[string(record.Key)]
			if a == nil {
				a = &account{name: string(record.Key)}
				accounts[a.name] = a
			}
			a.Lock()
			a.charges = append(a.charges, pointIn(record.Value))
			a.Unlock()
			recent[charged.Load()%int64(len(recent))].Store(a)
			charged.Add(1)
			select {
			case firstCharges <- record.Value:
			default:
			}
		})
	}
}

// readResponse gives the body of a 200, or else nil.
func readResponse(reader *bufio.Reader, buffer []byte) []byte {
	isOK, length := false, 0
	for {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			log.Fatal(err)
		} else if len(line) == 2 {
			break
		}
		isOK = isOK || bytes.HasPrefix(line, []byte("HTTP/1.1 200"))
		if digits := after(line, "content-length: "); len(digits) > 0 {
			length, _ = strconv.Atoi(string(digits))
		}
	}
	if _, err := io.ReadFull(reader, buffer[:length]); err != nil || !isOK {
		return nil
	}
	return buffer[:length]
}

// ask makes a lookup for each time that it takes from `due`. It counts the wait from that time.
func ask(connection net.Conn, due <-chan time.Time) (answers []answer) {
	reader, buffer := bufio.NewReader(connection), make([]byte, 4096)
	get := func(name string) []byte {
		request := fmt.Appendf(buffer[:0], "GET /api/jobs/billing/state/accounts/%s HTTP/1.1\r\nHost: localhost\r\n\r\n", name)
		if _, err := connection.Write(request); err != nil {
			log.Fatal(err)
		}
		return readResponse(reader, buffer)
	}
	for at := range due {
		if *idle > 0 && rand.N(2) == 0 {
			number := rand.N(*idle)
			if body := get(idleName(number)); body == nil {
				failed.Add(1)
			} else if string(after(body, `"armed":`)) != strconv.FormatUint(idleBudget(number), 10) {
				misplaced.Add(1)
			} else {
				answers = append(answers, answer{wait: time.Since(at)})
			}
			continue
		}
		a := recent[rand.Int64N(min(charged.Load(), int64(len(recent))))].Load()
		seen := a.last()
		body := get(a.name)
		if found := pointIn(body); body == nil {
			failed.Add(1)
		} else if found.seq < seen.seq {
			stale.Add(1)
		} else {
			answers = append(answers, answer{a, found, time.Since(at)})
		}
	}
	return answers
}

// explain asks for the impressions of the first charges. It gives the longest wait, and how many answers lacked their click.
func explain(connection net.Conn) (longest time.Duration, wrong int64) {
	reader, buffer := bufio.NewReader(connection), make([]byte, 4096)
	for range len(firstCharges) {
		charge, start := <-firstCharges, time.Now()
		fmt.Fprintf(connection, "GET /api/jobs/billing/impressions/%s HTTP/1.1\r\nHost: localhost\r\n\r\n", after(charge, `"impression_id":"`))
		if !bytes.Contains(readResponse(reader, buffer), after(charge, `"click_id":"`)) {
			wrong++
		}
		longest = max(longest, time.Since(start))
	}
	return longest, wrong
}

// run is an open loop: lookups fall due at their rate, however long earlier ones take.
func run(connections []net.Conn, rate, seconds int) []answer {
	due, answers := make(chan time.Time, rate*seconds), make([][]answer, len(connections))
	var askers sync.WaitGroup
	for at, connection := range connections {
		askers.Go(func() { answers[at] = ask(connection, due) })
	}
	start := time.Now()
	for n := range rate * seconds {
		at := start.Add(time.Duration(n) * time.Second / time.Duration(rate))
		// Go's own sleep takes a millisecond at least.
		for time.Now().Before(at) {
			syscall.Nanosleep(&syscall.Timespec{Nsec: 100_000}, nil)
		}
		due <- at
	}
	close(due)
	askers.Wait()
	return slices.Concat(answers...)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		log.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	flag.Parse()
	if *opens {
		openAccounts(*idle)
		return
	}
	go readCharges()
	for deadline := time.Now().Add(30 * time.Second); charged.Load() == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			log.Fatal("nothing is being charged")
		}
	}
	var connections []net.Conn
	for _, source := range slices.Repeat(strings.Split(*sources, ","), 50) {
		for node := range strings.SplitSeq(*nodes, ",") {
			connection, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}).Dial("tcp", node)
			if err != nil {
				log.Fatal(err)
			}
			connections = append(connections, connection)
		}
	}
	run(connections, 1000, *warmup)
	start, cpuBefore := time.Now(), cpuTime()
	answers := run(connections, *rate, *seconds)
	end, cpu := time.Now(), cpuTime()-cpuBefore
	if len(answers) == 0 {
		log.Fatal("no lookup was answered")
	}

	// An answer may be ahead of the charges that had been read by then.
	time.Sleep(2 * time.Second)
	longestExplanation, wrong := explain(connections[0])
	wrong += misplaced.Load()
	for _, it := range answers {
		if it.account == nil {
			continue
		}
		it.account.Lock()
		if at := it.seq - it.account.charges[0].seq; at >= uint64(len(it.account.charges)) || it.account.charges[at] != it.point {
			wrong++
		}
		it.account.Unlock()
	}
	slices.SortFunc(answers, func(a, b answer) int { return int(a.wait - b.wait) })
	ms := func(quantile float64) float64 {
		return answers[int(quantile*float64(len(answers)-1))].wait.Seconds() * 1000
	}
	json.NewEncoder(os.Stdout).Encode(map[string]any{
		"start_ms": start.UnixMilli(), "end_ms": end.UnixMilli(), "per_second": int(float64(len(answers)) / end.Sub(start).Seconds()),
		"p50_ms": ms(0.5), "p90_ms": ms(0.9), "p99_ms": ms(0.99), "longest_ms": ms(1), "longest_explanation_ms": longestExplanation.Seconds() * 1000,
		"cores": cpu.Seconds() / end.Sub(start).Seconds(), "failed": failed.Load(), "stale": stale.Load(), "wrong": wrong,
	})
}
