// What one message to a sleeping process costs over TCP, a Unix socket, and shared memory with an eventfd.
// cc -O2 transports.c && ./a.out
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { TCP, UNIX, MEMORY, BYTES = 8192, TRIPS = 10000 };
static char message[BYTES], *shared;

static double micros(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static void open_pair(int kind, int ends[2]) {
    if (kind == UNIX) {
        socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    } else if (kind == MEMORY) {
        for (int side = 0; side < 2; side++) ends[side] = eventfd(0, 0);
    } else {
        struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
        socklen_t size = sizeof address;
        int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
        bind(listener, (struct sockaddr *)&address, size);
        listen(listener, 1);
        getsockname(listener, (struct sockaddr *)&address, &size);
        connect(ends[0] = socket(AF_INET, SOCK_STREAM, 0), (struct sockaddr *)&address, size);
        ends[1] = accept(listener, NULL, NULL);
        for (int side = 0; side < 2; side++) setsockopt(ends[side], IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    }
}

// Sends and receives by turns. Side 0 sends first.
static void play(int kind, const int ends[2], int side) {
    for (int step = side; step < 2 * TRIPS + side; step++) {
        if (kind != MEMORY) {
            step % 2 ? recv(ends[side], message, BYTES, MSG_WAITALL) : send(ends[side], message, BYTES, 0);
        } else if (step % 2) {
            eventfd_read(ends[side], &(eventfd_t){0});
            memcpy(message, shared, BYTES);
        } else {
            memcpy(shared, message, BYTES);
            eventfd_write(ends[1 - side], 1);
        }
    }
}

int main(void) {
    shared = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int kind = TCP; kind <= MEMORY; kind++) {
        int ends[2];
        open_pair(kind, ends);
        if (fork() == 0) {
            play(kind, ends, 1);
            _exit(0);
        }
        double began = micros(CLOCK_MONOTONIC), used = micros(CLOCK_PROCESS_CPUTIME_ID);
        play(kind, ends, 0);
        wait(NULL);
        printf("%s: %.1f us of CPU, %.1f us of delay\n", (const char *[]){"TCP", "Unix", "memory"}[kind],
               (micros(CLOCK_PROCESS_CPUTIME_ID) - used) / TRIPS, (micros(CLOCK_MONOTONIC) - began) / TRIPS / 2);
    }
}
