// Sends the fleet's load through Kafka's Java client. ../recipe.go defines the events, and ../external.go the input and output.

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.serialization.ByteArraySerializer;

public final class Sender {
    static final int BIDS = 0, IMPRESSIONS = 1, CLICKS = 2, STREAMS = 3, NEVER_SENT = 3;
    static final int ADVERTISERS = 9000, ZIPF_BITS = 20, CLASSES = 14, ID_LENGTH = 16, TICK_US = 500;
    static final String[] TOPICS = {"bids", "impressions", "clicks"};
    static final long[] PERCENT = {70, 28, 2};

    record Producer(KafkaProducer<byte[], byte[]> client, int streams, long[] next) {}

    final Scanner plan = new Scanner(System.in);
    final String brokers = plan.next();
    final long startMs = plan.nextLong(), seconds = plan.nextLong(), rate = plan.nextLong(), salt = Long.parseUnsignedLong(plan.next());
    final long fleetSize = plan.nextLong(), duplicateLag = plan.nextLong();
    final boolean keyedBids = plan.nextInt() == 1;
    final long[] clickLags = new long[CLASSES];
    final short[] zipf = new short[1 << ZIPF_BITS];

    final LongAdder[] acked = {new LongAdder(), new LongAdder(), new LongAdder()};
    final LongAccumulator slowestMs = new LongAccumulator(Math::max, 0);
    final List<Metric> bytesSent = new ArrayList<>();

    public static void main(String[] arguments) throws InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> fail(error));
        new Sender().run();
        System.exit(0);
    }

    static void fail(Throwable error) {
        error.printStackTrace();
        Runtime.getRuntime().halt(1);
    }

    void run() throws InterruptedException {
        Arrays.setAll(clickLags, index -> plan.nextLong());
        for (int rank = 0, from = 0; rank < ADVERTISERS; rank++) Arrays.fill(zipf, from, from = plan.nextInt(), (short) rank);
        var threads = new ArrayList<Thread>();
        for (int groups = plan.nextInt(); groups > 0; groups--) {
            int lingerMs = plan.nextInt(), streams = plan.nextInt();
            var group = new Producer[plan.nextInt()];
            Arrays.setAll(group, index -> open(lingerMs, streams, plan.nextLong()));
            threads.add(new Thread(() -> sendAll(group)));
        }
        threads.forEach(Thread::start);
        for (boolean isLast = false; !isLast && !System.out.checkError(); Thread.sleep(10)) {
            isLast = threads.stream().noneMatch(Thread::isAlive);
            long bytes = (long) bytesSent.stream().mapToDouble(metric -> (double) metric.metricValue()).sum();
            System.out.println(acked[BIDS] + " " + acked[IMPRESSIONS] + " " + acked[CLICKS] + " " + bytes + " " + slowestMs);
        }
    }

    Producer open(int lingerMs, int streams, long index) {
        return new Producer(connect(brokers, lingerMs, bytesSent), streams, new long[] {index, index, index});
    }

    static KafkaProducer<byte[], byte[]> connect(String brokers, int lingerMs, List<Metric> bytesSent) {
        // Idempotence and acks=all are the defaults. A full buffer blocks the sender for as long as it takes.
        Map<String, Object> settings = new HashMap<>(Map.of(
            "bootstrap.servers", brokers, "compression.type", "lz4", "linger.ms", lingerMs, "max.block.ms", Long.MAX_VALUE / 2_000_000));
        for (var setting : System.getenv().getOrDefault("KAFKA_SETTINGS", "").split(" "))
            if (!setting.isEmpty()) settings.put(setting.split("=")[0], setting.split("=")[1]);
        var client = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        client.metrics().forEach((name, metric) -> {
            if (name.name().equals("outgoing-byte-total") && name.group().equals("producer-metrics")) bytesSent.add(metric);
        });
        return client;
    }

    long elapsedUs() {
        var now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000 - startMs * 1000;
    }

    void sendAll(Producer[] group) {
        for (var producer : group)
            for (var topic : TOPICS) producer.client.partitionsFor(topic);
        var text = new StringBuilder();
        for (long sentUs = 0, nowUs; sentUs < seconds * 1_000_000; ) {
            while ((nowUs = elapsedUs()) < sentUs + TICK_US) LockSupport.parkNanos((sentUs + TICK_US - nowUs) * 1000);
            sentUs = Math.min(Math.min(nowUs, sentUs + 4 * TICK_US), seconds * 1_000_000);
            for (var producer : group) {
                for (int stream = 0; stream < STREAMS; stream++) {
                    if ((producer.streams >> stream & 1) == 0) continue;
                    long due = (sentUs * rate * PERCENT[stream] + 99_999_999) / 100_000_000;
                    for (; producer.next[stream] < due; producer.next[stream] += fleetSize) send(producer, stream, text);
                }
            }
        }
        for (var producer : group) producer.client.flush();
    }

    void send(Producer producer, int stream, StringBuilder text) {
        long n = producer.next[stream], id = id(stream, n), draw = mix(id);
        long ts = startMs + n * 100_000_000 / (rate * PERCENT[stream]) / 1000;
        text.setLength(0);
        if (stream == CLICKS) text.append("{\"click_id\":\"").append(HexFormat.of().toHexDigits(id)).append("\",\"impression_id\":\"");
        else text.append(stream == BIDS ? "{\"bid_id\":\"" : "{\"impression_id\":\"");
        int keyAt = text.length();
        text.append(HexFormat.of().toHexDigits(stream == CLICKS ? clicked(n) : id)).append('"');
        if (stream != CLICKS) {
            text.append(",\"advertiser\":\"a").append(zipf[(int) (draw >>> 64 - ZIPF_BITS)]);
            text.append(stream == BIDS ? "\",\"price\":" : "\",\"cpc\":").append(1000 + (draw & 0xffffffffL) % 999_000);
        }
        byte[] value = text.append(",\"ts\":").append(ts).append('}').toString().getBytes(StandardCharsets.ISO_8859_1);
        byte[] key = stream == BIDS && !keyedBids ? null : Arrays.copyOfRange(value, keyAt, keyAt + ID_LENGTH);
        producer.client.send(new ProducerRecord<>(TOPICS[stream], null, ts, key, value), (metadata, error) -> {
            if (error != null) fail(error);
            if (stream == IMPRESSIONS) slowestMs.accumulate(System.currentTimeMillis() - ts);
            acked[stream].increment();
        });
    }

    static long mix(long x) {
        x = (x ^ x >>> 30) * 0xbf58476d1ce4e5b9L;
        x = (x ^ x >>> 27) * 0x94d049bb133111ebL;
        return x ^ x >>> 31;
    }

    long id(int stream, long n) {
        return (salt + ((long) stream << 48) + n) * 0x9e3779b97f4a7c15L;
    }

    /** The number of the impression that a click is the first to name, or -1. */
    long firstOn(long n) {
        long draw = mix(id(CLICKS, n));
        int delay = (int) ((draw >>> 32) % CLASSES);
        return Long.remainderUnsigned(draw, 100) > 1 && n >= clickLags[delay] ? (n - clickLags[delay]) * CLASSES + delay : -1;
    }

    long clicked(long n) {
        boolean repeats = Long.remainderUnsigned(mix(id(CLICKS, n)), 100) == 0 && n >= duplicateLag;
        long impression = firstOn(repeats ? n - duplicateLag : n);
        return impression < 0 ? id(NEVER_SENT, n) : id(IMPRESSIONS, impression);
    }
}
