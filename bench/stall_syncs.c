// Stalls a process's syncs for STALL_MS at a time, a twentieth of the time. `bench/billing --stall-syncs` preloads it.
//
// Each process draws its own stalls. A sync that begins in one waits for its end, and so does a write through io_uring.

static unsigned long stall_left_us(void);
#define RING_IS_WELL (stall_left_us() == 0)
#include "../crates/testbed/src/chaos/visible_ring.c"

#include <fcntl.h>
#include <stdint.h>
#include <time.h>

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
static unsigned long stall_left_us(void) {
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
