// What the producers of an encoded load need of a Kafka client: connections, and the addresses of partitions' leaders.

package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	retryPause = 20 * time.Millisecond
	// The last version whose answers have a header of only four bytes.
	produceVersion = 8
)

// leaders has an address for each partition, which is empty if it has no leader.
type leaders [streamCount][]string

type directory struct {
	current atomic.Pointer[leaders]
	wanted  chan struct{}
}

func newDirectory(client *kgo.Client) *directory {
	d := &directory{wanted: make(chan struct{}, 1)}
	if err := d.ask(client); err != nil {
		log.Fatal(err)
	}
	go func() {
		for range d.wanted {
			if err := d.ask(client); err != nil {
				log.Print(err)
			}
			time.Sleep(retryPause)
		}
	}()
	return d
}

// refresh has `current` replaced soon.
func (d *directory) refresh() {
	select {
	case d.wanted <- struct{}{}:
	default:
	}
}

func (d *directory) ask(client *kgo.Client) error {
	response, err := describeTopics(client)
	if err != nil {
		return err
	}
	found, addresses := &leaders{}, map[int32]string{}
	for _, broker := range response.Brokers {
		addresses[broker.NodeID] = net.JoinHostPort(broker.Host, fmt.Sprint(broker.Port))
	}
	for _, topic := range response.Topics {
		s := slices.Index(topics[:], *topic.Topic)
		found[s] = make([]string, len(topic.Partitions))
		for _, partition := range topic.Partitions {
			found[s][partition.Partition] = addresses[partition.Leader]
		}
	}
	d.current.Store(found)
	return nil
}

// A link is one producer's connection to one broker. Its fields belong to the producer's goroutine.
type link struct {
	address string
	broken  bool
	// The batches of each request that is unanswered, and of the next one.
	open      [][]*batch
	next      []*batch
	nextBytes int
	requests  chan []*batch
}

// An answer is for its link's oldest request. Without a response, it says that the link has broken.
type answer struct {
	link     *link
	response *kmsg.ProduceResponse
}

func newLink(o *options, address string, t *tally, answers chan<- answer) *link {
	l := &link{address: address, requests: make(chan []*batch, openRequests)}
	timeout, overhead := 10*time.Second, 10*time.Second
	if o.quickFailover {
		timeout, overhead = 1250*time.Millisecond, 750*time.Millisecond
	}
	go func() {
		defer func() { answers <- answer{link: l} }()
		connection, err := net.DialTimeout("tcp", address, overhead)
		if err != nil {
			return
		}
		defer connection.Close()
		written := make(chan kmsg.Response, openRequests+1)
		go l.write(connection, timeout, t, written)
		input := bufio.NewReader(connection)
		for response := range written {
			var length uint32
			if connection.SetReadDeadline(time.Now().Add(timeout+overhead)) != nil || binary.Read(input, binary.BigEndian, &length) != nil {
				return
			}
			frame := make([]byte, length)
			if _, err := io.ReadFull(input, frame); err != nil {
				return
			} else if err := response.ReadFrom(frame[4:]); err != nil {
				log.Fatalf("an answer from %s cannot be read: %v", address, err)
			}
			if response, isProduce := response.(*kmsg.ProduceResponse); isProduce {
				answers <- answer{l, response}
			}
		}
	}()
	return l
}

// write passes on an empty response for each request that it sends.
func (l *link) write(connection net.Conn, timeout time.Duration, t *tally, written chan<- kmsg.Response) {
	formatter, frame := kmsg.NewRequestFormatter(kmsg.FormatterClientID("fleet")), []byte(nil)
	send := func(request kmsg.Request) {
		frame = formatter.AppendRequest(frame[:0], request, 0)
		written <- request.ResponseKind()
		count, err := connection.Write(frame)
		if err != nil {
			connection.Close()
		}
		t.wireBytes.Add(int64(count))
	}
	send(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "fleet", ClientSoftwareVersion: "1"})
	for batches := range l.requests {
		request := &kmsg.ProduceRequest{Version: produceVersion, Acks: -1, TimeoutMillis: int32(timeout.Milliseconds())}
		partitions := make([]kmsg.ProduceRequestTopicPartition, len(batches))
		for i, b := range batches {
			if i == 0 || b.stream != batches[i-1].stream {
				request.Topics = append(request.Topics, kmsg.ProduceRequestTopic{Topic: topics[b.stream], Partitions: partitions[i:i]})
			}
			topic := &request.Topics[len(request.Topics)-1]
			topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: b.partition, Records: b.bytes})
		}
		send(request)
	}
}

func (l *link) flush() {
	if len(l.next) > 0 {
		l.requests <- l.next
		l.open, l.next, l.nextBytes = append(l.open, l.next), nil, 0
	}
}

// settle gives the fate of each batch of the oldest request or, without a response, of all requests.
func (l *link) settle(response *kmsg.ProduceResponse, decide func(*batch, error)) {
	if response == nil {
		for _, b := range slices.Concat(l.open...) {
			decide(b, kerr.NetworkException)
		}
		l.open, l.broken = nil, true
		close(l.requests)
		return
	}
	batches := l.open[0]
	l.open[0], l.open = nil, l.open[1:]
	for _, topic := range response.Topics {
		for _, partition := range topic.Partitions {
			if len(batches) == 0 || topic.Topic != topics[batches[0].stream] || partition.Partition != batches[0].partition {
				log.Fatalf("%s has answered for other partitions than it was sent", l.address)
			}
			decide(batches[0], kerr.ErrorForCode(partition.ErrorCode))
			batches = batches[1:]
		}
	}
	if len(batches) > 0 {
		log.Fatalf("%s has left partitions out of an answer", l.address)
	}
}
