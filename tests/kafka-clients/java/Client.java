import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.*;

/** The Java client, wrapped as README.md describes. */
public class Client {
    public static void main(String[] args) throws Exception {
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", args[1]));
        System.getenv().getOrDefault("CLIENT_SETTINGS", "").lines().map(line -> line.split("=", 2))
            .forEach(pair -> settings.put(pair[0], pair[1]));
        switch (args[0]) {
            case "produce" -> produce(settings, args[2], args[3]);
            case "consume" -> consume(settings, args[2], args[3]);
            case "inspect" -> inspect(settings, args[2], args[3]);
            case "transact" -> transact(settings, args[2], args[3]);
            default -> throw new IllegalArgumentException(args[0]);
        }
    }

    static void produce(Map<String, Object> settings, String topic, String codec) {
        if (!codec.equals("default")) settings.put("compression.type", codec);
        var failed = new AtomicBoolean();
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            new BufferedReader(new InputStreamReader(System.in)).lines().forEach(value ->
                producer.send(new ProducerRecord<>(topic, value, value), (place, error) -> {
                    if (error == null) System.out.println(place.partition() + " " + place.offset() + " " + value);
                    else if (!failed.getAndSet(true)) error.printStackTrace();
                }));
        }
        System.exit(failed.get() ? 1 : 0);
    }

    static void consume(Map<String, Object> settings, String topic, String group) {
        settings.putAll(Map.of("group.id", group, "auto.offset.reset", "earliest"));
        var stop = new CountDownLatch(1);
        sun.misc.Signal.handle(new sun.misc.Signal("TERM"), signal -> stop.countDown());
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topic));
            while (stop.getCount() > 0) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    System.out.println(record.partition() + " " + record.offset() + " " + record.value());
                }
            }
        }
    }

    /** Asks what Kafka's own command-line tools ask, about a topic and a group that has read it. */
    static void inspect(Map<String, Object> settings, String topic, String group) throws Exception {
        try (var admin = Admin.create(settings)) {
            var config = new ConfigResource(ConfigResource.Type.TOPIC, topic);
            var committed = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
            Map<TopicPartition, OffsetSpec> latest = new HashMap<>();
            committed.keySet().forEach(partition -> latest.put(partition, OffsetSpec.latest()));
            System.out.println(String.join(" ",
                "brokers=" + admin.describeCluster().nodes().get().size(),
                "topic_listed=" + admin.listTopics().names().get().contains(topic),
                "partitions=" + admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions().size(),
                "policy=" + admin.describeConfigs(List.of(config)).all().get().get(config).get("cleanup.policy").value(),
                "group_listed=" + admin.listGroups().all().get().stream().anyMatch(it -> it.groupId().equals(group)),
                "state=" + admin.describeConsumerGroups(List.of(group)).all().get().get(group).groupState(),
                "committed=" + committed.values().stream().mapToLong(it -> it.offset()).sum(),
                "end=" + admin.listOffsets(latest).all().get().values().stream().mapToLong(it -> it.offset()).sum()));
        }
    }

    static void transact(Map<String, Object> settings, String topic, String id) {
        settings.put("transactional.id", id);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            new BufferedReader(new InputStreamReader(System.in)).lines().map(line -> line.split(" ")).forEach(words -> {
                producer.beginTransaction();
                for (int nth = 0; nth < 6; nth++) producer.send(new ProducerRecord<>(topic, words[0] + "/" + nth, words[0] + "/" + nth));
                producer.flush();
                boolean commits = words[1].equals("commit");
                if (commits) producer.commitTransaction();
                else producer.abortTransaction();
                System.out.println("0 0 " + words[0] + (commits ? " committed" : " aborted"));
            });
        }
    }
}
