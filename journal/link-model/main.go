// A model of the links between log nodes: each machine sends bulk to the next two, and times small messages beside it.
// It shows how much a network carries, and whether a connection of their own would keep small messages from waiting.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	me     = flag.Int("id", 0, "this machine")
	hosts  = flag.String("hosts", "127.0.0.1", "all machines, with commas between")
	port   = flag.Int("port", 7500, "first port")
	phases = flag.String("phases", "0:64,50:64,200:64", "MB/s for each machine to send, and KiB in each write")
	cc     = flag.String("congestion", "", "TCP's congestion control")
)

const phase = 3 * time.Second

// answer echoes the time at the head of each message, once it has read the whole message.
func answer(c net.Conn) {
	head, body := make([]byte, 12), make([]byte, 4<<20)
	for {
		if _, err := io.ReadFull(c, head); err != nil {
			return
		}
		io.ReadFull(c, body[:binary.LittleEndian.Uint32(head[8:])])
		c.Write(head)
	}
}

type link struct {
	net.Conn
	sync.Mutex
	// Round trips of small messages, and of bulk.
	trips [2][]time.Duration
}

var carried atomic.Int64

func dial(step int) *link {
	all := strings.Split(*hosts, ",")
	to, l := (*me+step)%len(all), &link{}
	for l.Conn == nil {
		l.Conn, _ = net.Dial("tcp", fmt.Sprintf("%s:%d", all[to], *port+to))
		time.Sleep(50 * time.Millisecond)
	}
	if raw, _ := l.Conn.(*net.TCPConn).SyscallConn(); *cc != "" {
		raw.Control(func(fd uintptr) {
			if err := syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, *cc); err != nil {
				panic(err)
			}
		})
	}
	go func() {
		for head := make([]byte, 12); ; {
			if _, err := io.ReadFull(l, head); err != nil {
				return
			}
			size := binary.LittleEndian.Uint32(head[8:])
			carried.Add(int64(size))
			l.Lock()
			l.trips[min(size, 1)] = append(l.trips[min(size, 1)], time.Since(time.Unix(0, int64(binary.LittleEndian.Uint64(head)))))
			l.Unlock()
		}
	}()
	return l
}

func (l *link) send(size int, gap time.Duration, end time.Time) {
	message := make([]byte, 12+size)
	binary.LittleEndian.PutUint32(message[8:], uint32(size))
	for due := time.Now(); time.Now().Before(end); due = due.Add(gap) {
		time.Sleep(time.Until(due))
		binary.LittleEndian.PutUint64(message, uint64(time.Now().UnixNano()))
		l.Write(message)
	}
}

func (l *link) take(kind int) string {
	l.Lock()
	defer l.Unlock()
	trips := append(l.trips[kind], 0)
	l.trips[kind] = nil
	slices.Sort(trips)
	return fmt.Sprintf("%.1f/%.0f", trips[len(trips)/2].Seconds()*1e3, trips[len(trips)*99/100].Seconds()*1e3)
}

func main() {
	flag.Parse()
	listener, err := net.Listen("tcp", fmt.Sprintf("%s:%d", strings.Split(*hosts, ",")[*me], *port+*me))
	if err != nil {
		panic(err)
	}
	go func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			go answer(c)
		}
	}()
	first, second, beside, elsewhere := dial(1), dial(2), dial(1), dial(3)
	for _, text := range strings.Split(*phases, ",") {
		var rate, kib int
		fmt.Sscanf(text, "%d:%d", &rate, &kib)
		end := time.Now().Add(phase)
		for _, l := range []*link{first, second} {
			if rate > 0 {
				go l.send(kib<<10, time.Duration(2000*kib<<10/rate), end)
			}
		}
		for _, l := range []*link{first, beside, elsewhere} {
			go l.send(0, 5*time.Millisecond, end)
		}
		time.Sleep(phase)
		megabytes := float64(carried.Load()) / 1e6 / phase.Seconds()
		time.Sleep(phase / 6)
		carried.Store(0)
		fmt.Printf("%s: %.0f MB/s, bulk %s, same connection %s, another %s, another machine %s\n",
			text, megabytes, first.take(1), first.take(0), beside.take(0), elsewhere.take(0))
	}
}
