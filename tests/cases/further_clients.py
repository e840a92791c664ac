"""Consumers of kafka-go, Sarama and KafkaJS at their default settings, built on first use. Each prints `OFFSET TIMESTAMP` for a record."""
import subprocess
from typing import Any

from harness import CLIENTS, no_scene

BUILT = CLIENTS / "further-clients-2"
GO = """package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/IBM/sarama"
	"github.com/segmentio/kafka-go"
)

type printer struct{}

func (printer) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (printer) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (printer) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for record := range claim.Messages() {
		fmt.Println(record.Offset, record.Timestamp.UnixMilli())
		session.MarkMessage(record, "")
	}
	return nil
}

func main() {
	nodes, topic := strings.Split(os.Args[2], ","), os.Args[3]
	if os.Args[1] == "kafka-go" {
		reader := kafka.NewReader(kafka.ReaderConfig{Brokers: nodes, Topic: topic, GroupID: "kafka-go"})
		for {
			if record, err := reader.ReadMessage(context.Background()); err == nil {
				fmt.Println(record.Offset, record.Time.UnixMilli())
			}
		}
	}
	if os.Args[1] == "sarama-group" {
		group, err := sarama.NewConsumerGroup(nodes, "sarama", sarama.NewConfig())
		for err == nil {
			group.Consume(context.Background(), []string{topic}, printer{})
		}
		panic(err)
	}
	consumer, err := sarama.NewConsumer(nodes, sarama.NewConfig())
	if err != nil {
		panic(err)
	}
	partition, err := consumer.ConsumePartition(topic, 0, sarama.OffsetOldest)
	if err != nil {
		panic(err)
	}
	for record := range partition.Messages() {
		fmt.Println(record.Offset, record.Timestamp.UnixMilli())
	}
}
"""
JS = """
const {Kafka, logLevel} = require('kafkajs')
const [nodes, topic] = process.argv.slice(2)
const consumer = new Kafka({brokers: nodes.split(','), logLevel: logLevel.NOTHING}).consumer({groupId: 'kafkajs'})
consumer.connect().then(() => consumer.subscribe({topic, fromBeginning: true}))
  .then(() => consumer.run({eachMessage: async ({message}) => console.log(message.offset, message.timestamp)}))
"""
COMMANDS: dict[str, list] = {"kafka-go": [BUILT / "consume", "kafka-go"], "Sarama": [BUILT / "consume", "sarama"], "Sarama's group": [BUILT / "consume", "sarama-group"],
            "KafkaJS": ["node", BUILT / "consume.js"]}

if not (BUILT / "consume").exists():
    try:
        BUILT.mkdir(parents=True, exist_ok=True)
        for name, text in {"main.go": GO, "go.mod": "module consume\n", "consume.js": JS, "package.json": "{}"}.items():
            (BUILT / name).write_text(text)
        for command in ["npm install kafkajs@2.2.4", "go get github.com/IBM/sarama@v1.45.2 github.com/segmentio/kafka-go@v0.4.51", "go build -o consume ."]:
            subprocess.run(command.split(), cwd=BUILT, check=True, capture_output=True)
    except (OSError, subprocess.CalledProcessError) as error:
        no_scene(f"the Go and JavaScript clients cannot be built: {error}")


def start_reading(site: Any, client: str, topic: str) -> None:
    with open(site.folder / f"{client}.log", "w") as log:
        site.processes[client] = subprocess.Popen([*COMMANDS[client], site.addresses, topic], stdout=log, stderr=subprocess.DEVNULL)


def records_read(site: Any, client: str) -> Any:
    """Each (offset, timestamp) that it has printed so far."""
    return [tuple(map(int, line.split())) for line in site.log(client).split("\n")[:-1]]


def offsets_read(site: Any, client: str) -> Any:
    return [offset for offset, _ in records_read(site, client)]
