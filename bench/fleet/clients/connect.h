// What both programs for librdkafka share: the producers' settings, and the count of the bytes that they send.

#include <inttypes.h>
#include <librdkafka/rdkafka.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { BIDS, IMPRESSIONS, CLICKS, STREAMS, NEVER_SENT = STREAMS };
static const char *const TOPICS[] = {"bids", "impressions", "clicks"};
static _Atomic int64_t wire_bytes;

static void fail(const char *what, const char *why) {
    fprintf(stderr, "librdkafka sender: %s: %s\n", what, why);
    _exit(1);
}

// Takes the place of the C library's, to count bytes. librdkafka's own statistics are too costly with many partitions.
ssize_t sendmsg(int socket, const struct msghdr *message, int flags) {
    ssize_t sent = syscall(SYS_sendmsg, socket, message, flags);
    if (sent > 0) wire_bytes += sent;
    return sent;
}

static rd_kafka_t *connect_producer(const char *brokers, int64_t linger_ms, int64_t buffered_records,
                                    void (*on_delivery)(rd_kafka_t *, const rd_kafka_message_t *, void *), void *opaque) {
    char error[512], linger[24], buffered[24];
    snprintf(linger, sizeof linger, "%" PRId64, linger_ms);
    snprintf(buffered, sizeof buffered, "%" PRId64, buffered_records);
    const char *settings[][2] = {{"bootstrap.servers", brokers},   {"enable.idempotence", "true"},
                                 {"compression.type", "lz4"},      {"linger.ms", linger},
                                 {"socket.nagle.disable", getenv("NAGLE") ? "false" : "true"},
                                 {"queue.buffering.max.messages", buffered}};
    rd_kafka_conf_t *conf = rd_kafka_conf_new();
    for (size_t i = 0; i < sizeof settings / sizeof *settings; i++)
        if (rd_kafka_conf_set(conf, settings[i][0], settings[i][1], error, sizeof error)) fail(settings[i][0], error);
    char *more = strdup(getenv("KAFKA_SETTINGS") ? getenv("KAFKA_SETTINGS") : "");
    for (char *rest = more, *name; (name = strsep(&rest, "=")) && rest;)
        if (rd_kafka_conf_set(conf, name, strsep(&rest, " "), error, sizeof error)) fail(name, error);
    free(more);
    rd_kafka_conf_set_dr_msg_cb(conf, on_delivery);
    rd_kafka_conf_set_opaque(conf, opaque);
    rd_kafka_t *client = rd_kafka_new(RD_KAFKA_PRODUCER, conf, error, sizeof error);
    if (!client) fail("opening a producer", error);
    return client;
}
