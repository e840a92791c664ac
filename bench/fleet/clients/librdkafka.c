// Sends the fleet's load through librdkafka. ../recipe.go defines the events, and ../external.go the input and output.

#define _GNU_SOURCE
#include <pthread.h>
#include <string.h>
#include <time.h>

#include "connect.h"

enum { ADVERTISERS = 9000, ZIPF_BITS = 20, CLASSES = 14, ID_LENGTH = 16, TICK_US = 500, BUFFERED_RECORDS = 2000000 };
static const int64_t PERCENT[] = {70, 28, 2};

static char brokers[4096];
static int64_t start_ms, seconds, rate, fleet_size, duplicate_lag, keyed_bids, click_lags[CLASSES];
static uint64_t salt;
static uint16_t zipf[1 << ZIPF_BITS];
static _Atomic int64_t running;

struct producer {
    rd_kafka_t *client;
    rd_kafka_topic_t *topics[STREAMS];
    int64_t next[STREAMS];
};

// A thread and its producers. Only that thread writes the counters.
struct group {
    _Alignas(128) int64_t linger_ms;
    int64_t streams, size;
    struct producer *producers;
    _Atomic int64_t acked[STREAMS], slowest_ms;
};

static int64_t elapsed_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000 - start_ms * 1000;
}

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

static uint64_t id_of(int stream, int64_t n) { return (salt + ((uint64_t)stream << 48) + n) * 0x9e3779b97f4a7c15; }

// The number of the impression that a click is the first to name, or -1.
static int64_t first_on(int64_t n) {
    uint64_t draw = mix(id_of(CLICKS, n));
    int class = (draw >> 32) % CLASSES;
    return draw % 100 > 1 && n >= click_lags[class] ? (n - click_lags[class]) * CLASSES + class : -1;
}

static uint64_t clicked(int64_t n) {
    int64_t impression = first_on(mix(id_of(CLICKS, n)) % 100 == 0 && n >= duplicate_lag ? n - duplicate_lag : n);
    return impression < 0 ? id_of(NEVER_SENT, n) : id_of(IMPRESSIONS, impression);
}

static char *put_id(char *to, uint64_t id) {
    for (int shift = 60; shift >= 0; shift -= 4) *to++ = "0123456789abcdef"[id >> shift & 15];
    return to;
}

static char *put_number(char *to, uint64_t number) {
    char digits[20], *end = digits + sizeof digits, *first = end;
    do *--first = '0' + number % 10;
    while (number /= 10);
    return mempcpy(to, first, end - first);
}

static void send_event(struct producer *producer, int stream, int64_t n) {
    char value[128], *end, *key;
    uint64_t id = id_of(stream, n), draw = mix(id);
    int64_t ts = start_ms + n * 100000000 / (rate * PERCENT[stream]) / 1000;
    if (stream == CLICKS) {
        key = stpcpy(put_id(stpcpy(value, "{\"click_id\":\""), id), "\",\"impression_id\":\"");
        end = stpcpy(put_id(key, clicked(n)), "\"");
    } else {
        key = stpcpy(value, stream == BIDS ? "{\"bid_id\":\"" : "{\"impression_id\":\"");
        end = put_number(stpcpy(put_id(key, id), "\",\"advertiser\":\"a"), zipf[draw >> (64 - ZIPF_BITS)]);
        end = put_number(stpcpy(end, stream == BIDS ? "\",\"price\":" : "\",\"cpc\":"), 1000 + (uint32_t)draw % 999000);
    }
    end = stpcpy(put_number(stpcpy(end, ",\"ts\":"), ts), "}");
    if (stream == BIDS && !keyed_bids) key = NULL;
    rd_kafka_resp_err_t error;
    while ((error = rd_kafka_producev(producer->client, RD_KAFKA_V_RKT(producer->topics[stream]), RD_KAFKA_V_TIMESTAMP(ts),
                                      RD_KAFKA_V_MSGFLAGS(RD_KAFKA_MSG_F_COPY), RD_KAFKA_V_KEY(key, key ? ID_LENGTH : 0),
                                      RD_KAFKA_V_VALUE(value, (end - value)), RD_KAFKA_V_OPAQUE((void *)(ts * STREAMS + stream)),
                                      RD_KAFKA_V_END))) {
        if (error != RD_KAFKA_RESP_ERR__QUEUE_FULL) fail("a record was refused", rd_kafka_err2str(error));
        rd_kafka_poll(producer->client, 1);
    }
}

static void on_delivery(rd_kafka_t *, const rd_kafka_message_t *message, void *opaque) {
    if (message->err) fail("a record was refused", rd_kafka_err2str(message->err));
    struct group *group = opaque;
    int64_t stream = (intptr_t)message->_private % STREAMS, ts = (intptr_t)message->_private / STREAMS;
    group->acked[stream]++;
    if (stream == IMPRESSIONS) {
        int64_t wait_ms = start_ms + elapsed_us() / 1000 - ts;
        if (wait_ms > group->slowest_ms) group->slowest_ms = wait_ms;
    }
}

static void open_producer(struct group *group, struct producer *producer, int64_t index) {
    int64_t buffered = BUFFERED_RECORDS / fleet_size > 10000 ? BUFFERED_RECORDS / fleet_size : 10000;
    producer->client = connect_producer(brokers, group->linger_ms, buffered, on_delivery, group);
    for (int stream = 0; stream < STREAMS; stream++) {
        producer->next[stream] = index;
        producer->topics[stream] = group->streams >> stream & 1 ? rd_kafka_topic_new(producer->client, TOPICS[stream], NULL) : NULL;
    }
}

static int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }

static void *send_all(void *argument) {
    struct group *group = argument;
    struct producer *first = group->producers, *end = first + group->size;
    for (int64_t sent_us = 0, now_us; sent_us < seconds * 1000000;) {
        while ((now_us = elapsed_us()) < sent_us + TICK_US) usleep(least(sent_us + TICK_US - now_us, 100000));
        sent_us = least(least(now_us, sent_us + 4 * TICK_US), seconds * 1000000);
        for (struct producer *producer = first; producer < end; producer++) {
            for (int stream = 0; stream < STREAMS; stream++) {
                int64_t due = (sent_us * rate * PERCENT[stream] + 99999999) / 100000000;
                for (int64_t *next = &producer->next[stream]; producer->topics[stream] && *next < due; *next += fleet_size)
                    send_event(producer, stream, *next);
            }
            rd_kafka_poll(producer->client, 0);
        }
    }
    for (struct producer *producer = first; producer < end; producer++) rd_kafka_flush(producer->client, -1);
    running--;
    return NULL;
}

static uint64_t read_number(void) {
    uint64_t number;
    if (scanf("%" SCNu64, &number) != 1) fail("reading the plan", "a number is missing");
    return number;
}

int main(void) {
    if (scanf("%4095s", brokers) != 1) fail("reading the plan", "it is empty");
    start_ms = read_number(), seconds = read_number(), rate = read_number(), salt = read_number();
    fleet_size = read_number(), duplicate_lag = read_number(), keyed_bids = read_number();
    for (int class = 0; class < CLASSES; class++) click_lags[class] = read_number();
    for (int rank = 0, at = 0; rank < ADVERTISERS; rank++)
        for (int end = read_number(); at < end; at++) zipf[at] = rank;

    int count = running = read_number();
    struct group groups[count];
    memset(groups, 0, sizeof groups);
    for (struct group *group = groups; group < groups + count; group++) {
        group->linger_ms = read_number(), group->streams = read_number(), group->size = read_number();
        group->producers = calloc(group->size, sizeof *group->producers);
        for (int i = 0; i < group->size; i++) open_producer(group, &group->producers[i], read_number());
        pthread_t thread;
        if (pthread_create(&thread, NULL, send_all, group)) fail("starting a thread", "the system refused");
    }
    for (int is_last = 0; !is_last;) {
        usleep(10000);
        is_last = running == 0;
        int64_t acked[STREAMS] = {0}, slowest_ms = 0;
        for (struct group *group = groups; group < groups + count; group++) {
            for (int stream = 0; stream < STREAMS; stream++) acked[stream] += group->acked[stream];
            if (group->slowest_ms > slowest_ms) slowest_ms = group->slowest_ms;
        }
        printf("%" PRId64 " %" PRId64 " %" PRId64 " %" PRId64 " %" PRId64 "\n", acked[0], acked[1], acked[2], wire_bytes, slowest_ms);
        if (fflush(stdout)) fail("reporting progress", "nobody is reading");
    }
    _exit(0);
}
