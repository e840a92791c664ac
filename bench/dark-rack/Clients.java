// Runs many producers and consumers of Kafka's Java client, and prints how long each was kept waiting. See `run`.

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

public final class Clients {
    static final Map<String, Object> settings = new HashMap<>();
    static final ConcurrentLinkedQueue<String> reports = new ConcurrentLinkedQueue<>();
    static int partitions, rate;
    static long from, until;

    public static void main(String[] arguments) throws Exception {
        settings.put("bootstrap.servers", arguments[0]);
        int producers = Integer.parseInt(arguments[1]), consumers = Integer.parseInt(arguments[2]);
        partitions = Integer.parseInt(arguments[3]);
        rate = Integer.parseInt(arguments[4]);
        from = 1000 * Long.parseLong(arguments[5]);
        until = 1000 * Long.parseLong(arguments[6]);
        for (int at = 7; at < arguments.length; at++) settings.put(arguments[at].split("=")[0], arguments[at].split("=")[1]);
        List<Thread> threads = new ArrayList<>();
        for (int number = 0; number < producers + consumers; number++) {
            int first = number;
            threads.add(new Thread(number < producers ? () -> produce(first) : Clients::consume));
            threads.get(number).start();
            Thread.sleep(5000 / (producers + consumers));
        }
        for (var thread : threads) thread.join();
        System.out.println(reports);
        System.exit(0);
    }

    static long now() {
        return System.currentTimeMillis();
    }

    static void produce(int first) {
        var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        var longest = new AtomicLong();
        var failed = new AtomicInteger();
        for (int sent = first; now() < until; sent++) {
            long began = now();
            producer.send(new ProducerRecord<>("events", sent % partitions, null, new byte[100]), (metadata, error) -> {
                if (error != null) failed.incrementAndGet();
                longest.accumulateAndGet(now() - Math.max(began, from), Math::max);
            });
            java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000L / rate);
        }
        producer.flush();
        report("producer", longest.get(), failed.get());
    }

    // A consumer's wait is the longest time for which one partition gave it nothing.
    static void consume() {
        var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.assign(IntStream.range(0, partitions).mapToObj(it -> new TopicPartition("events", it)).toList());
        long[] last = new long[partitions];
        long longest = 0;
        while (now() < until) {
            for (var partition : consumer.poll(Duration.ofMillis(50)).partitions()) last[partition.partition()] = now();
            for (long at : last) longest = Math.max(longest, now() - Math.max(at, from));
            java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
        }
        report("consumer", longest, 0);
    }

    static void report(String role, long longestMs, int failed) {
        reports.add("{\"role\":\"" + role + "\",\"longest_s\":" + longestMs / 1000.0 + ",\"failed\":" + failed + "}");
    }
}
