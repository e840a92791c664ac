// Hands events to Kafka's Java client. ../libraries.go defines the arguments, the input and the output.

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Metric;

public final class Relay {
    static final int OPEN = 3, REPLACE = 4;
    static final ExecutorService background = Executors.newCachedThreadPool();

    // One crew's.
    final DataInputStream orders;
    final DataOutputStream answers;
    final List<Metric> bytesSent = new CopyOnWriteArrayList<>();

    Relay(int crew) throws IOException {
        orders = new DataInputStream(new BufferedInputStream(new FileInputStream("/dev/fd/" + (3 + 2 * crew)), 1 << 16));
        answers = new DataOutputStream(new BufferedOutputStream(new FileOutputStream("/dev/fd/" + (4 + 2 * crew)), 1 << 16));
    }

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> Sender.fail(error));
        List<Relay> relays = new CopyOnWriteArrayList<>();
        List<Thread> threads = new ArrayList<>();
        for (int crew = 0; crew < arguments.length / 2; crew++) {
            int lingerMs = Integer.parseInt(arguments[1 + 2 * crew]), slots = Integer.parseInt(arguments[2 + 2 * crew]);
            var relay = new Relay(crew);
            relays.add(relay);
            threads.add(new Thread(() -> {
                try {
                    relay.obey(arguments[0], lingerMs, slots);
                } catch (Exception error) {
                    Sender.fail(error);
                }
            }));
        }
        Executors.newSingleThreadScheduledExecutor().scheduleWithFixedDelay(() -> relays.forEach(Relay::report), 0, 2, TimeUnit.MILLISECONDS);
        threads.forEach(Thread::start);
        for (var thread : threads) thread.join();
        background.shutdown();
        background.awaitTermination(Long.MAX_VALUE, TimeUnit.DAYS);
        relays.forEach(Relay::report);
        System.exit(0);
    }

    void obey(String brokers, int lingerMs, int slots) throws Exception {
        List<Future<KafkaProducer<byte[], byte[]>>> successors = new ArrayList<>(Collections.nCopies(slots, null));
        List<KafkaProducer<byte[], byte[]>> clients = new ArrayList<>(Collections.nCopies(slots, null));
        for (int kind; (kind = orders.read()) >= 0; ) {
            int slot = orders.readUnsignedByte();
            long ticket = orders.readLong(), ts = orders.readLong();
            byte[] key = new byte[orders.readUnsignedShort()], value = new byte[orders.readUnsignedShort()];
            orders.readFully(key);
            orders.readFully(value);
            if (kind == OPEN) {
                successors.set(slot, background.submit(() -> open(brokers, lingerMs)));
            } else if (kind == REPLACE) {
                var old = clients.set(slot, successors.get(slot).get());
                if (old != null) background.execute(old::close);
            } else {
                clients.get(slot).send(new ProducerRecord<>(Sender.TOPICS[kind], null, ts, key.length == 0 ? null : key, value), (metadata, error) -> {
                    if (error != null) Sender.fail(error);
                    answer(ticket, false);
                });
            }
        }
        for (var client : clients) background.execute(client::close);
    }

    KafkaProducer<byte[], byte[]> open(String brokers, int lingerMs) {
        var client = Sender.connect(brokers, lingerMs, bytesSent);
        for (var topic : Sender.TOPICS) client.partitionsFor(topic);
        return client;
    }

    void report() {
        answer(-(long) bytesSent.stream().mapToDouble(metric -> (double) metric.metricValue()).sum(), true);
    }

    synchronized void answer(long number, boolean flush) {
        try {
            answers.writeLong(number);
            if (flush) answers.flush();
        } catch (IOException error) {
            Sender.fail(error);
        }
    }
}
