package peers;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Times transactions that write one record to each partition of a new topic, back to back, and then reads them back.
 * Arguments: bootstrap, partitions, seconds of warm-up, and seconds to time.
 */
public final class SmallTransactions {
    private static final int RECORD_BYTES = 100;
    private static final long SECOND = 1_000_000_000L;

    private final String bootstrap, topic;
    private final int partitions;
    /** Each record starts with the number of transactions before its own. */
    private long committed;

    private SmallTransactions(String bootstrap, int partitions) {
        this.bootstrap = bootstrap;
        this.partitions = partitions;
        topic = "transactions-" + System.currentTimeMillis();
    }

    public static void main(String[] args) throws Exception {
        var run = new SmallTransactions(args[0], Integer.parseInt(args[1]));
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", run.bootstrap))) {
            admin.createTopics(List.of(new NewTopic(run.topic, run.partitions, (short) 3))).all().get();
        }
        // A commit flushes the producer, so lingering adds nothing. A short backoff favours Kafka, which asks for retries.
        Map<String, Object> settings =
                Map.of("bootstrap.servers", run.bootstrap, "transactional.id", run.topic, "linger.ms", 100, "retry.backoff.ms", 1);
        List<Long> times;
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.initTransactions();
            run.transact(producer, Long.parseLong(args[2]));
            times = run.transact(producer, Long.parseLong(args[3]));
        }
        run.check();
        times.sort(null);
        System.out.printf("%d partitions: p50 %.2f  p99 %.2f ms  of %d transactions, right%n",
                run.partitions, times.get(times.size() / 2) / 1e6, times.get(times.size() * 99 / 100) / 1e6, times.size());
    }

    /** Gives the nanoseconds that each transaction took, from its beginning until its commit returned. */
    private List<Long> transact(KafkaProducer<byte[], byte[]> producer, long seconds) {
        List<Long> times = new ArrayList<>();
        for (long began, end = System.nanoTime() + seconds * SECOND; (began = System.nanoTime()) < end; committed++) {
            byte[] value = ByteBuffer.allocate(RECORD_BYTES).putLong(committed).array();
            producer.beginTransaction();
            for (int partition = 0; partition < partitions; partition++) producer.send(new ProducerRecord<>(topic, partition, null, value));
            producer.commitTransaction();
            times.add(System.nanoTime() - began);
        }
        return times;
    }

    /** Fails unless every partition has each transaction's record once, in order. */
    private void check() {
        Map<String, Object> settings = Map.of("bootstrap.servers", bootstrap, "isolation.level", "read_committed");
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            var all = IntStream.range(0, partitions).mapToObj(partition -> new TopicPartition(topic, partition)).toList();
            consumer.assign(all);
            consumer.seekToBeginning(all);
            var ends = consumer.endOffsets(all);
            long[] next = new long[partitions];
            long missing = committed * partitions, deadline = System.nanoTime() + 60 * SECOND;
            while (missing > 0 || all.stream().anyMatch(it -> consumer.position(it) < ends.get(it))) {
                if (System.nanoTime() > deadline) throw new IllegalStateException("WRONG: " + missing + " records are missing");
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    long found = ByteBuffer.wrap(record.value()).getLong(), due = next[record.partition()]++;
                    if (found != due) throw new IllegalStateException("WRONG: partition " + record.partition() + " has " + found + " for " + due);
                    missing--;
                }
            }
        }
    }
}
