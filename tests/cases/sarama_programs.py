"""A transactional Sarama program that does what each line of its input says, and answers with one line."""
import subprocess
from typing import Any

from further_clients import BUILT
from harness import no_scene

GO = """package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/IBM/sarama"
)

func main() {
	if os.Getenv("SARAMA_LOG") != "" {
		sarama.Logger = log.New(os.Stderr, "", log.Lmicroseconds)
	}
	config := sarama.NewConfig()
	config.Version, _ = sarama.ParseKafkaVersion(os.Args[3])
	config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
	config.Producer.Transaction.ID, config.Producer.Return.Successes = os.Args[2], true
	config.Producer.Partitioner = sarama.NewManualPartitioner
	client, err := sarama.NewClient(strings.Split(os.Args[1], ","), config)
	if err != nil {
		panic(err)
	}
	var producer sarama.SyncProducer
	transact := func(end, label string, width, depth, offset int) error {
		if err := producer.BeginTxn(); err != nil {
			return fmt.Errorf("begin: %w", err)
		}
		var records []*sarama.ProducerMessage
		for n := 0; n < width*depth; n++ {
			value := sarama.StringEncoder(fmt.Sprintf(`"%s/%d"`, label, n))
			records = append(records, &sarama.ProducerMessage{Topic: "orders", Partition: int32(n % width), Value: value})
		}
		if err := producer.SendMessages(records); err != nil {
			return fmt.Errorf("send: %v: %v; abort: %v", err, err.(sarama.ProducerErrors)[0].Err, producer.AbortTxn())
		}
		if offset > 0 {
			producer.AddOffsetsToTxn(map[string][]*sarama.PartitionOffsetMetadata{"orders": {{Partition: 0, Offset: int64(offset)}}}, "readers")
		}
		if end == "abort" {
			return producer.AbortTxn()
		} else if err := producer.CommitTxn(); err != nil {
			return fmt.Errorf("commit: %v; abort: %v", err, producer.AbortTxn())
		}
		return nil
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.Fields(lines.Text())
		number := func(n int) int { it, _ := strconv.Atoi(words[n]); return it }
		switch words[0] {
		case "start":
			if producer != nil {
				producer.Close()
			}
			if producer, err = sarama.NewSyncProducerFromClient(client); err != nil {
				producer = nil
			}
		case "coordinator":
			client.RefreshTransactionCoordinator(os.Args[2])
			if it, err := client.TransactionCoordinator(os.Args[2]); err == nil {
				fmt.Println(it.ID())
				continue
			}
		default:
			err = transact(words[0], words[1], number(2), number(3), number(4))
		}
		if err == nil {
			fmt.Println("ok")
		} else {
			fmt.Println(strings.Join(strings.Fields(err.Error()), " "))
		}
	}
}
"""
PROGRAM = BUILT / "transact" / "transact"
if not PROGRAM.exists():
    PROGRAM.parent.mkdir(exist_ok=True)
    (PROGRAM.parent / "main.go").write_text(GO)
    if subprocess.run(["go", "build", "-o", PROGRAM, "."], cwd=PROGRAM.parent, check=False).returncode:
        no_scene("the Sarama program cannot be built")


class Sarama:
    """`version` is the Kafka version that it is told. 2.1.0 is its default."""

    def __init__(self, site: Any, name: str = "shop", version: str = "2.1.0") -> None:
        self.process = site.processes[name] = subprocess.Popen([PROGRAM, site.addresses, name, version], stdin=subprocess.PIPE,
                                                               stdout=subprocess.PIPE, text=True)

    def do(self, *words: Any) -> str:
        assert self.process.stdin and self.process.stdout
        print(*words, file=self.process.stdin, flush=True)
        return self.process.stdout.readline().strip()
