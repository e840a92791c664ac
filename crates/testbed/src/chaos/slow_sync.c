// A library to preload, which makes a process's syncs slow for as long as a file exists.
//
// The file is $SLOW_SYNC_DIR/PID, and holds the least and the most milliseconds to add to each sync.

static const char *orders_path(void);
#define RING_IS_WELL (access(orders_path(), F_OK) != 0)
#include "visible_ring.c"

#include <stdio.h>

static const char *orders_path(void) {
    static _Thread_local char path[4096];
    const char *dir = getenv("SLOW_SYNC_DIR");
    snprintf(path, sizeof path, "%s/%d", dir ? dir : "", getpid());
    return path;
}

static void delay(void) {
    const char *path = orders_path();
    FILE *orders = fopen(path, "re");
    if (!orders) return;
    unsigned least, most;
    int is_valid = fscanf(orders, "%u %u", &least, &most) == 2 && least <= most;
    fclose(orders);
    // It sleeps in steps, so that a stall ends with the file.
    for (long ms = is_valid ? least + random() % (most - least + 1) : 0; ms > 0 && !access(path, F_OK); ms -= 50)
        usleep(1000 * (ms < 50 ? ms : 50));
}

int fdatasync(int file) {
    delay();
    return syscall(SYS_fdatasync, file);
}

int fsync(int file) {
    delay();
    return syscall(SYS_fsync, file);
}
