/* Preloaded into every process of a cluster, this adds to a process's wall clock the seconds in the file FOLDER.clock, where FOLDER is its --dir.
 * A process without such a file keeps the true time. The file is mapped, so a write steps the clock at once. */

#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *seconds;
static int (*true_time)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_file(int count, char **words) {
    char path[4096];
    true_time = dlsym(RTLD_NEXT, "clock_gettime");
    for (int at = 1; at + 1 < count; at++) {
        if (strcmp(words[at], "--dir")) continue;
        snprintf(path, sizeof path, "%s.clock", words[at + 1]);
        int file = open(path, O_RDONLY);
        if (file < 0) return;
        seconds = mmap(NULL, sizeof *seconds, PROT_READ, MAP_SHARED, file, 0);
        close(file);
    }
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = true_time(clock, now);
    if (!failed && seconds && clock == CLOCK_REALTIME) now->tv_sec += *seconds;
    return failed;
}
