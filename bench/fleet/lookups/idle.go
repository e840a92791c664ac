package main

import (
	"context"
	"fmt"
	"log"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const openers = 8

// An idle account has a budget of its own and no charges, so an answer shows whether it is that account's.
func idleName(number int) string { return fmt.Sprintf("idle-%d", number) }

func idleBudget(number int) uint64 { return uint64(number) + 1 }

// openAccounts gives billing so many idle accounts, by sending each its budget.
func openAccounts(count int) {
	var all sync.WaitGroup
	for first := range openers {
		all.Go(func() {
			client, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(*nodes, ",")...), kgo.DefaultProduceTopic("budgets"),
				kgo.ProducerLinger(20*time.Millisecond), kgo.ProducerBatchCompression(kgo.Lz4Compression()), kgo.MaxBufferedRecords(100_000))
			if err != nil {
				log.Fatal(err)
			}
			now := time.Now().UnixMilli()
			for number := first; number < count; number += openers {
				name := idleName(number)
				value := fmt.Appendf(nil, `{"advertiser":"%s","budget":%d,"ts":%d}`, name, idleBudget(number), now)
				client.Produce(context.Background(), kgo.KeySliceRecord([]byte(name), value), func(_ *kgo.Record, err error) {
					if err != nil {
						log.Fatal(err)
					}
				})
			}
			if err := client.Flush(context.Background()); err != nil {
				log.Fatal(err)
			}
		})
	}
	all.Wait()
}
