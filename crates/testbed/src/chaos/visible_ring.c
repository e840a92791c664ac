// Preloaded, this lets whatever tampers with `pwrite` and `fdatasync` reach writes through io_uring too.
//
// Before the kernel is given a write from the ring, a thread calls both on its file, the first with no bytes.
// The write waits for as long as they do. It is cut short if `pwrite` fails, and fails if `fdatasync` does.
// A file that includes this one may define RING_IS_WELL, a condition under which writes go straight through,
// and BEFORE_RING_WRITE, a function that the thread calls in place of those two.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifndef RING_IS_WELL
#define RING_IS_WELL 0
#endif
#ifndef BEFORE_RING_WRITE
#define BEFORE_RING_WRITE try_write_and_sync
static void try_write_and_sync(struct io_uring_sqe *entry) {
    if (pwrite(entry->fd, (void *)entry->addr, 0, entry->off) < 0) entry->len = 0;
    else if (fdatasync(entry->fd) < 0) entry->fd = -1;
}
#endif
static void BEFORE_RING_WRITE(struct io_uring_sqe *entry);

// One for each of a store's logs.
#define RING_THREADS 7

// A second view of the submission queue of the process's one io_uring.
static struct {
    int fd;
    volatile unsigned *head, *tail, *order;
    unsigned len;
    struct io_uring_sqe *entries;
    // Entries before `offered` are for the threads, which have taken those before `taken`.
    unsigned offered, taken;
    pthread_mutex_t lock;
    pthread_cond_t has_offer, has_moved;
} ring = {.lock = PTHREAD_MUTEX_INITIALIZER, .has_offer = PTHREAD_COND_INITIALIZER, .has_moved = PTHREAD_COND_INITIALIZER};

static long (*real_syscall)(long, ...);

static void *pass_writes_on(void *unused) {
    for (pthread_mutex_lock(&ring.lock);; pthread_cond_broadcast(&ring.has_moved)) {
        while (ring.taken == ring.offered) pthread_cond_wait(&ring.has_offer, &ring.lock);
        unsigned place = ring.taken++;
        pthread_mutex_unlock(&ring.lock);
        BEFORE_RING_WRITE(&ring.entries[ring.order[place % ring.len]]);
        pthread_mutex_lock(&ring.lock);
        while (*ring.head != place) pthread_cond_wait(&ring.has_moved, &ring.lock);
        while (*ring.head == place) real_syscall(SYS_io_uring_enter, ring.fd, 1L, 0L, 0L, 0L, 0L);
    }
    return unused;
}

static void watch_ring(int fd, const struct io_uring_params *params) {
    ring.fd = fd, ring.len = params->sq_entries;
    void *queue = mmap(NULL, params->sq_off.array + ring.len * sizeof(unsigned), PROT_READ, MAP_SHARED, fd, IORING_OFF_SQ_RING);
    ring.entries = mmap(NULL, ring.len * sizeof *ring.entries, PROT_READ | PROT_WRITE, MAP_SHARED, fd, IORING_OFF_SQES);
    if (queue == MAP_FAILED || ring.entries == MAP_FAILED) abort();
    ring.head = queue + params->sq_off.head, ring.tail = queue + params->sq_off.tail, ring.order = queue + params->sq_off.array;
    pthread_t thread;
    for (int nth = 0; nth < RING_THREADS; nth++)
        if (pthread_create(&thread, NULL, pass_writes_on, NULL)) abort();
}

long syscall(long number, ...) {
    long it[6];
    va_list arguments;
    va_start(arguments, number);
    for (int nth = 0; nth < 6; nth++) it[nth] = va_arg(arguments, long);
    va_end(arguments);
    if (!real_syscall) real_syscall = dlsym(RTLD_NEXT, "syscall");
    if (number == SYS_io_uring_enter) {
        int is_well = RING_IS_WELL;
        pthread_mutex_lock(&ring.lock);
        if (is_well && ring.offered == *ring.head) ring.offered = ring.taken = *ring.tail;
        else
            for (it[1] = 0; ring.offered != *ring.tail; ring.offered++) pthread_cond_signal(&ring.has_offer);
        pthread_mutex_unlock(&ring.lock);
    }
    long result = real_syscall(number, it[0], it[1], it[2], it[3], it[4], it[5]);
    if (number == SYS_io_uring_setup && result >= 0) watch_ring(result, (void *)it[1]);
    return result;
}
