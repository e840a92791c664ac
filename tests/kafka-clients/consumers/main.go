// Group consumers of Sarama and kafka-go: `LIBRARY consume BOOTSTRAP TOPIC GROUP`.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/IBM/sarama"
	"github.com/segmentio/kafka-go"
)

type printer struct{}

func (printer) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (printer) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (printer) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for record := range claim.Messages() {
		fmt.Println(record.Partition, record.Offset, string(record.Value))
		session.MarkMessage(record, "")
	}
	return nil
}

func main() {
	nodes, topic, name := []string{os.Args[3]}, os.Args[4], os.Args[5]
	if os.Args[1] == "kafka-go" {
		reader := kafka.NewReader(kafka.ReaderConfig{Brokers: nodes, Topic: topic, GroupID: name})
		for {
			record, err := reader.ReadMessage(context.Background())
			if err != nil {
				log.Fatal(err)
			}
			fmt.Println(record.Partition, record.Offset, string(record.Value))
		}
	}
	config := sarama.NewConfig()
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	group, err := sarama.NewConsumerGroup(nodes, name, config)
	for err == nil {
		err = group.Consume(context.Background(), []string{topic}, printer{})
	}
	log.Fatal(err)
}
