// franz-go, wrapped as README.md describes.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
)

const apiVersions = 18

var codecs = map[string]kgo.CompressionCodec{
	"none":   kgo.NoCompression(),
	"gzip":   kgo.GzipCompression(),
	"snappy": kgo.SnappyCompression(),
	"lz4":    kgo.Lz4Compression(),
	"zstd":   kgo.ZstdCompression(),
}

func main() {
	options := []kgo.Opt{kgo.SeedBrokers(strings.Split(os.Args[2], ",")...)}
	if pinned := os.Getenv("PINNED_KAFKA"); pinned != "" {
		versions := kversion.FromString(pinned)
		if versions == nil {
			log.Fatal("franz-go does not know Kafka ", pinned)
		}
		versions.SetMaxKeyVersion(apiVersions, -1)
		options = append(options, kgo.MaxVersions(versions))
	}
	commands := map[string]func([]kgo.Opt, string, string){"produce": produce, "consume": consume, "transact": transact}
	commands[os.Args[1]](options, os.Args[3], os.Args[4])
}

func produce(options []kgo.Opt, topic, codec string) {
	if chosen, ok := codecs[codec]; ok {
		options = append(options, kgo.ProducerBatchCompression(chosen))
	}
	client, err := kgo.NewClient(options...)
	check(err)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		value := []byte(lines.Text())
		record := &kgo.Record{Topic: topic, Key: value, Value: value}
		client.Produce(context.Background(), record, func(record *kgo.Record, err error) {
			check(err)
			show(record)
		})
	}
	check(client.Flush(context.Background()))
}

func consume(options []kgo.Opt, topic, group string) {
	running, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	client, err := kgo.NewClient(append(options, kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic))...)
	check(err)
	defer client.Close()
	for running.Err() == nil {
		fetches := client.PollFetches(running)
		fetches.EachError(func(_ string, _ int32, err error) { log.Print(err) })
		fetches.EachRecord(show)
	}
	check(client.CommitUncommittedOffsets(context.Background()))
}

func transact(options []kgo.Opt, topic, id string) {
	client, err := kgo.NewClient(append(options, kgo.TransactionalID(id))...)
	check(err)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		label, wish, _ := strings.Cut(lines.Text(), " ")
		check(client.BeginTransaction())
		var records []*kgo.Record
		for nth := 0; nth < 6; nth++ {
			value := []byte(fmt.Sprint(label, "/", nth))
			records = append(records, &kgo.Record{Topic: topic, Key: value, Value: value})
		}
		check(client.ProduceSync(context.Background(), records...).FirstErr())
		check(client.EndTransaction(context.Background(), kgo.TransactionEndTry(wish == "commit")))
		fmt.Println(0, 0, label, map[string]string{"commit": "committed", "abort": "aborted"}[wish])
	}
}

func show(record *kgo.Record) {
	fmt.Println(record.Partition, record.Offset, string(record.Value))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
