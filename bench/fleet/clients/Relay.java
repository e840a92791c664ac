// Hands events to Kafka's Java client. ../libraries.go defines the arguments, the input and the output.

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileDescriptor;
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
    static final DataOutputStream answers = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16));
    static final List<Metric> bytesSent = new CopyOnWriteArrayList<>();

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> Sender.fail(error));
        int lingerMs = Integer.parseInt(arguments[1]), slots = Integer.parseInt(arguments[2]);
        List<Future<KafkaProducer<byte[], byte[]>>> successors = new ArrayList<>(Collections.nCopies(slots, null));
        List<KafkaProducer<byte[], byte[]>> clients = new ArrayList<>(Collections.nCopies(slots, null));
        ExecutorService background = Executors.newCachedThreadPool();
        Executors.newSingleThreadScheduledExecutor().scheduleWithFixedDelay(Relay::report, 0, 2, TimeUnit.MILLISECONDS);

        var orders = new DataInputStream(new BufferedInputStream(new FileInputStream(FileDescriptor.in), 1 << 16));
        for (int kind; (kind = orders.read()) >= 0; ) {
            int slot = orders.readUnsignedByte();
            long ticket = orders.readLong(), ts = orders.readLong();
            byte[] key = new byte[orders.readUnsignedShort()], value = new byte[orders.readUnsignedShort()];
            orders.readFully(key);
            orders.readFully(value);
            if (kind == OPEN) {
                successors.set(slot, background.submit(() -> open(arguments[0], lingerMs)));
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
        background.shutdown();
        background.awaitTermination(Long.MAX_VALUE, TimeUnit.DAYS);
        report();
        System.exit(0);
    }

    static KafkaProducer<byte[], byte[]> open(String brokers, int lingerMs) {
        var client = Sender.connect(brokers, lingerMs, bytesSent);
        for (var topic : Sender.TOPICS) client.partitionsFor(topic);
        return client;
    }

    static void report() {
        answer(-(long) bytesSent.stream().mapToDouble(metric -> (double) metric.metricValue()).sum(), true);
    }

    static synchronized void answer(long number, boolean flush) {
        try {
            answers.writeLong(number);
            if (flush) answers.flush();
        } catch (IOException error) {
            Sender.fail(error);
        }
    }
}
