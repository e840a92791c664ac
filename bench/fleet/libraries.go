// The libraries of a mixed fleet: franz-go in this process, and the others behind a relay. See clients/.
//
// A relay gets the brokers as an argument, and then each crew's linger in ms and number of slots. Crew i has the
// descriptor 3+2i for orders and the next for answers. Only Java's relay takes more than one crew.
//
// Orders are in big-endian numbers: a kind (1 byte), a slot (1), a ticket (8), a ts (8), the lengths of a key and a value
// (2 each), and those two. The kinds 0 to 2 send to that stream, with no key if it is empty, and the others are below.
// The answers are the ticket of each event that is acknowledged, and every few ms the bytes that the crew has sent, negated.
// At the end of all orders it waits for all acknowledgements, and exits.

package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	orderOpen = byte(streamCount) + iota
	orderReplace
)

// What docs/kafka.md advises. A relay gives each of its clients the settings in the variable KAFKA_SETTINGS.
var quickFailoverSettings = map[string]string{
	"java": "request.timeout.ms=1000 socket.connection.setup.timeout.ms=500 retry.backoff.ms=20 metadata.max.age.ms=1000",
	"librdkafka": "request.timeout.ms=1500 socket.timeout.ms=1500 socket.connection.setup.timeout.ms=1000 retry.backoff.ms=20 " +
		"topic.metadata.refresh.interval.ms=1000",
}

type relay struct {
	input  io.Closer
	orders *bufio.Writer
	ended  chan struct{}
}

// startRelay starts one process for all the crews.
func startRelay(name string, crews []*crew) {
	o := crews[0].options
	check := func(err error) {
		if err != nil {
			log.Fatalf("the relay %s failed: %v", o.relays[name], err)
		}
	}
	command := exec.Command("sh", "-c", "exec "+o.relays[name]+` "$@"`, "relay", o.brokers)
	command.Stderr = os.Stderr
	if o.quickFailover {
		command.Env = append(os.Environ(), "KAFKA_SETTINGS="+quickFailoverSettings[name])
	}
	ended := make(chan struct{})
	var readers sync.WaitGroup
	for _, c := range crews {
		theirInput, input, err := os.Pipe()
		check(err)
		output, theirOutput, err := os.Pipe()
		check(err)
		command.Args = append(command.Args, fmt.Sprint(c.linger.Milliseconds()), fmt.Sprint(len(c.members)))
		command.ExtraFiles = append(command.ExtraFiles, theirInput, theirOutput)
		c.library = &relay{input, bufio.NewWriterSize(input, 64<<10), ended}
		readers.Go(func() { readAnswers(c, output) })
	}
	check(command.Start())
	for _, file := range command.ExtraFiles {
		file.Close()
	}
	go func() {
		readers.Wait()
		check(command.Wait())
		close(ended)
	}()
}

func readAnswers(c *crew, output io.Reader) {
	answers, answer := bufio.NewReaderSize(output, 64<<10), make([]byte, 8)
	for {
		if _, err := io.ReadFull(answers, answer); err != nil {
			return
		} else if ticket := int64(binary.BigEndian.Uint64(answer)); ticket > 0 {
			c.acknowledge(stream((ticket-1)%int64(streamCount)), (ticket-1)/int64(streamCount))
		} else {
			c.wireBytes.Store(-ticket)
		}
	}
}

// order leaves errors to push, since the writer remembers them.
func (r *relay) order(kind byte, slot int, ticket, ts int64, key, value []byte) {
	order, numbers := append(r.orders.AvailableBuffer(), kind, byte(slot)), binary.BigEndian
	order = numbers.AppendUint64(numbers.AppendUint64(order, uint64(ticket)), uint64(ts))
	order = numbers.AppendUint16(numbers.AppendUint16(order, uint16(len(key))), uint16(len(value)))
	r.orders.Write(append(append(order, key...), value...))
}

func (r *relay) open(slot int)    { r.order(orderOpen, slot, 0, 0, nil, nil) }
func (r *relay) replace(slot int) { r.order(orderReplace, slot, 0, 0, nil, nil) }

func (r *relay) send(slot int, s stream, n, ts int64, key, value []byte) {
	r.order(byte(s), slot, 1+n*int64(streamCount)+int64(s), ts, key, value)
}

func (r *relay) push() {
	if err := r.orders.Flush(); err != nil {
		log.Fatalf("a relay takes no more events: %v", err)
	}
}

func (r *relay) finish() {
	r.input.Close()
	<-r.ended
}

type franzLibrary struct {
	crew                *crew
	clients, successors []*kgo.Client
	closing             sync.WaitGroup
}

func newFranzLibrary(c *crew) *franzLibrary {
	return &franzLibrary{crew: c, clients: make([]*kgo.Client, len(c.members)), successors: make([]*kgo.Client, len(c.members))}
}

func (l *franzLibrary) open(slot int) {
	l.successors[slot] = connectProducer(l.crew.options, l.crew.linger, &l.crew.tally)
}

func (l *franzLibrary) replace(slot int) {
	if old := l.clients[slot]; old != nil {
		l.closing.Go(func() {
			if err := old.Flush(context.Background()); err != nil {
				log.Fatal(err)
			}
			old.Close()
		})
	}
	l.clients[slot], l.successors[slot] = l.successors[slot], nil
}

func (l *franzLibrary) send(slot int, s stream, n, ts int64, key, value []byte) {
	record := spareRecords.Get().(*kgo.Record)
	both := append(append(record.Value[:0], value...), key...)
	if key != nil {
		key = both[len(value):]
	}
	*record = kgo.Record{Topic: topics[s], Key: key, Value: both[:len(value)], Timestamp: time.UnixMilli(ts)}
	l.clients[slot].Produce(context.Background(), record, func(record *kgo.Record, err error) {
		if err != nil {
			log.Fatalf("a record for %s was refused: %v", topics[s], err)
		}
		l.crew.acknowledge(s, n)
		spareRecords.Put(record)
	})
}

func (l *franzLibrary) push() {}

func (l *franzLibrary) finish() {
	for slot := range l.clients {
		l.replace(slot)
	}
	l.closing.Wait()
}
