// Stalls a process's syncs for STALL_MS at a time, a twentieth of the time. `bench/billing --stall-syncs` preloads it.
//
// Each process draws its own stalls. A sync that begins in one waits for its end. A synced write through io_uring must
// not block its thread, so the call that submits it fails instead, and the node submits it again in each later turn.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { ONE_IN = 20 };

static uint64_t seed, stall_us;

static uint64_t mix(uint64_t bits) {
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
}

__attribute__((constructor)) static void draw(void) {
    if (getentropy(&seed, sizeof seed)) abort();
    stall_us = 1000 * atol(getenv("STALL_MS"));
}

// How long the present stall will last, or zero. The first one creates STALL_PROOF, to show that this library is at work.
static uint64_t stall_left_us(void) {
    static _Atomic int has_stalled;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    uint64_t us = now.tv_sec * 1000000 + now.tv_nsec / 1000 + seed % stall_us;
    if (mix(seed + us / stall_us) % ONE_IN) return 0;
    if (!has_stalled++) close(creat(getenv("STALL_PROOF"), 0644));
    return stall_us - us % stall_us;
}

static int sync_after_stall(const char *name, int file) {
    for (uint64_t left; (left = stall_left_us());) usleep(left);
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(file);
}

int fsync(int file) { return sync_after_stall("fsync", file); }
int fdatasync(int file) { return sync_after_stall("fdatasync", file); }

long syscall(long number, ...) {
    static long (*_Atomic real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    long given[6];
    va_list list;
    va_start(list, number);
    for (int nth = 0; nth < 6; nth++) given[nth] = va_arg(list, long);
    va_end(list);
    if (number == SYS_io_uring_enter && stall_left_us()) {
        errno = EAGAIN;
        return -1;
    }
    return real(number, given[0], given[1], given[2], given[3], given[4], given[5]);
}
