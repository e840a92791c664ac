// Group consumers of Sarama and kafka-go: `LIBRARY consume BOOTSTRAP TOPIC GROUP`. Sarama also has `produce`.
package main

import (
	"bufio"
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
	if pinned := os.Getenv("PINNED_KAFKA"); pinned != "" {
		version, err := sarama.ParseKafkaVersion(pinned + ".0")
		check(err)
		config.Version, config.ApiVersionsRequest = version, false
	}
	if os.Args[2] == "produce" {
		produce(nodes, topic, config)
		return
	}
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	group, err := sarama.NewConsumerGroup(nodes, name, config)
	for err == nil {
		err = group.Consume(context.Background(), []string{topic}, printer{})
	}
	log.Fatal(err)
}

func produce(nodes []string, topic string, config *sarama.Config) {
	config.Producer.Return.Successes = true
	producer, err := sarama.NewSyncProducer(nodes, config)
	check(err)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		value := sarama.StringEncoder(lines.Text())
		partition, offset, err := producer.SendMessage(&sarama.ProducerMessage{Topic: topic, Key: value, Value: value})
		check(err)
		fmt.Println(partition, offset, value)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
