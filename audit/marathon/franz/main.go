// The teller of ../teller.py, with franz-go. It takes the same arguments and prints the same lines.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand"
	"os"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const library = "franz-go"

type transfer struct {
	Id, Cents    int64
	Payer, Payee string
}

func main() {
	servers, name, life := os.Args[1], os.Args[2], os.Args[3]
	ctx := context.Background()
	session, err := kgo.NewGroupTransactSession(
		kgo.SeedBrokers(strings.Split(servers, ",")...), kgo.AlwaysRetryEOF(), kgo.MetadataMinAge(500*time.Millisecond),
		kgo.TransactionalID(name), kgo.TransactionTimeout(10*time.Second),
		kgo.ConsumerGroup(library), kgo.ConsumeTopics("transfers"), kgo.FetchMaxWait(500*time.Millisecond),
		kgo.SessionTimeout(6*time.Second), kgo.HeartbeatInterval(time.Second), kgo.RebalanceTimeout(10*time.Second))
	check(err)
	// By default this waits for the first record. A restore in between would then fence nobody, although it had undone what was read.
	_, _, err = session.Client().ProducerID(ctx)
	check(err)
	for number := 0; ; number++ {
		fetches := session.PollRecords(ctx, 500)
		fetches.EachError(func(_ string, _ int32, err error) { log.Print(err) })
		if fetches.NumRecords() == 0 {
			continue
		}
		label := fmt.Sprint(name, "/", life, "/", number)
		var entries []*kgo.Record
		fetches.EachRecord(func(record *kgo.Record) {
			var it transfer
			check(json.Unmarshal(record.Value, &it))
			entries = append(entries, entry(it.Id, it.Payer, -it.Cents, label), entry(it.Id, it.Payee, it.Cents, label))
		})
		report(label, len(entries), "unknown")
		check(session.Begin())
		check(session.ProduceSync(ctx, entries...).FirstErr())
		time.Sleep(time.Duration(rand.Intn(200)) * time.Millisecond)
		commits := rand.Intn(5) > 0
		if !commits {
			report(label, len(entries), "aborted")
		}
		isCommitted, err := session.End(ctx, kgo.TransactionEndTry(commits))
		check(err)
		report(label, len(entries), map[bool]string{true: "committed", false: "aborted"}[isCommitted])
	}
}

func entry(id int64, account string, cents int64, label string) *kgo.Record {
	value, err := json.Marshal(map[string]any{"id": id, "account": account, "cents": cents, "library": library, "transaction": label})
	check(err)
	return &kgo.Record{Topic: "entries", Key: []byte(account), Value: value}
}

func report(label string, entries int, outcome string) {
	fmt.Println(label, entries, outcome, float64(time.Now().UnixMilli())/1000)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
