// Hands events to librdkafka. ../libraries.go defines the arguments, the input and the output.

#define _GNU_SOURCE
#include <endian.h>
#include <pthread.h>

#include "connect.h"

enum { OPEN = STREAMS, REPLACE, MOST_SLOTS = 256, BUFFERED_RECORDS = 100000 };

struct __attribute__((packed)) order {
    uint8_t kind, slot;
    uint64_t ticket, ts;
    uint16_t key_length, value_length;
};

struct producer {
    rd_kafka_t *client;
    rd_kafka_topic_t *topics[STREAMS];
    _Atomic int is_retired;
};

static _Atomic int open_producers;

static void answer(int64_t number) {
    uint64_t bytes = htobe64(number);
    fwrite(&bytes, sizeof bytes, 1, stdout);
}

static void report(void) {
    answer(-wire_bytes);
    if (fflush(stdout)) fail("reporting progress", "nobody is reading");
}

static void *keep_reporting(void *) {
    for (;; usleep(2000)) report();
    return NULL;
}

static void on_delivery(rd_kafka_t *, const rd_kafka_message_t *message, void *) {
    if (message->err) fail("a record was refused", rd_kafka_err2str(message->err));
    answer((intptr_t)message->_private);
}

// Takes a producer's acknowledgements until it is retired and has them all.
static void *serve(void *argument) {
    struct producer *producer = argument;
    while (!producer->is_retired) rd_kafka_poll(producer->client, 100);
    rd_kafka_flush(producer->client, -1);
    for (int stream = 0; stream < STREAMS; stream++) rd_kafka_topic_destroy(producer->topics[stream]);
    rd_kafka_destroy(producer->client);
    free(producer);
    open_producers--;
    return NULL;
}

static void start_thread(void *(*run)(void *), void *argument) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, run, argument) || pthread_detach(thread)) fail("starting a thread", "the system refused");
}

static struct producer *open_producer(const char *brokers, int64_t linger_ms) {
    struct producer *producer = calloc(1, sizeof *producer);
    producer->client = connect_producer(brokers, linger_ms, BUFFERED_RECORDS, on_delivery, NULL);
    for (int stream = 0; stream < STREAMS; stream++) producer->topics[stream] = rd_kafka_topic_new(producer->client, TOPICS[stream], NULL);
    open_producers++;
    start_thread(serve, producer);
    return producer;
}

static void send_event(struct producer *producer, const struct order *order) {
    static char bytes[2 << 16];
    size_t key_length = be16toh(order->key_length), value_length = be16toh(order->value_length);
    if (fread(bytes, key_length + value_length, 1, stdin) != 1) fail("reading an event", "it is cut short");
    rd_kafka_resp_err_t error;
    while ((error = rd_kafka_producev(producer->client, RD_KAFKA_V_RKT(producer->topics[order->kind]), RD_KAFKA_V_TIMESTAMP(be64toh(order->ts)),
                                      RD_KAFKA_V_MSGFLAGS(RD_KAFKA_MSG_F_COPY), RD_KAFKA_V_KEY((key_length ? bytes : NULL), key_length),
                                      RD_KAFKA_V_VALUE((bytes + key_length), value_length), RD_KAFKA_V_OPAQUE((void *)be64toh(order->ticket)),
                                      RD_KAFKA_V_END))) {
        if (error != RD_KAFKA_RESP_ERR__QUEUE_FULL) fail("a record was refused", rd_kafka_err2str(error));
        usleep(1000);
    }
}

int main(int count, char **arguments) {
    if (count != 4) fail("usage", "relay BROKERS LINGER_MS SLOTS");
    if (dup2(3, STDIN_FILENO) < 0 || dup2(4, STDOUT_FILENO) < 0) fail("usage", "descriptors 3 and 4 must be open");
    static struct producer *producers[MOST_SLOTS], *successors[MOST_SLOTS];
    static char input[1 << 16];
    setvbuf(stdin, input, _IOFBF, sizeof input);
    start_thread(keep_reporting, NULL);
    for (struct order order; fread(&order, sizeof order, 1, stdin) == 1;) {
        if (order.kind == OPEN) {
            successors[order.slot] = open_producer(arguments[1], atoll(arguments[2]));
        } else if (order.kind == REPLACE) {
            if (producers[order.slot]) producers[order.slot]->is_retired = 1;
            producers[order.slot] = successors[order.slot];
        } else {
            send_event(producers[order.slot], &order);
        }
    }
    for (int slot = 0; slot < MOST_SLOTS; slot++)
        if (producers[slot]) producers[slot]->is_retired = 1;
    while (open_producers > 0) usleep(10000);
    report();
    _exit(0);
}
