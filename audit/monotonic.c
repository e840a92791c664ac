/* Preloaded like clock.c, this adds to a process's monotonic clocks the seconds in the file FOLDER.monotonic. */

#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *seconds;
static int (*true_time)(clockid_t, struct timespec *);
static long (*true_call)(long, ...);

__attribute__((constructor)) static void map_file(int count, char **words) {
    char path[4096];
    true_time = dlsym(RTLD_NEXT, "clock_gettime");
    true_call = dlsym(RTLD_NEXT, "syscall");
    for (int at = 1; at + 1 < count; at++) {
        if (strcmp(words[at], "--dir")) continue;
        snprintf(path, sizeof path, "%s.monotonic", words[at + 1]);
        int file = open(path, O_RDONLY);
        if (file < 0) return;
        seconds = mmap(NULL, sizeof *seconds, PROT_READ, MAP_SHARED, file, 0);
        close(file);
    }
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = true_time(clock, now);
    if (!failed && seconds && (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME)) now->tv_sec += *seconds;
    return failed;
}

/* The kernel must get deadlines by the true clock. */
long syscall(long number, ...) {
    long with[6];
    va_list rest;
    va_start(rest, number);
    for (int n = 0; n < 6; n++) with[n] = va_arg(rest, long);
    va_end(rest);
    struct timespec deadline;
    if (seconds && number == SYS_futex && (with[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && !(with[1] & FUTEX_CLOCK_REALTIME) && with[3]) {
        deadline = *(struct timespec *)with[3];
        deadline.tv_sec = deadline.tv_sec > *seconds ? deadline.tv_sec - *seconds : 0;
        with[3] = (long)&deadline;
    }
    return true_call(number, with[0], with[1], with[2], with[3], with[4], with[5]);
}
