// Writes a file in each way that volatile_disk.c knows, in the current folder. What a power cut
// must keep is in capitals.

#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

static int create(const char *name, int flags) { return open(name, O_RDWR | O_CREAT | flags, 0600); }

int main(void) {
    struct iovec kept[] = {{"C", 1}, {"D", 1}}, lost[] = {{"x", 1}};

    int fd = create("synced", 0);
    write(fd, "A", 1);
    pwrite(fd, "B", 1, 1);
    pwritev(fd, kept, 2, 2);
    lseek(fd, 4, SEEK_SET);
    writev(fd, kept, 2);
    fdatasync(fd);
    pwrite(fd, "x", 1, 0);
    pwritev(fd, lost, 1, 6);
    ftruncate(fd, 2);

    fd = create("truncated", 0);
    write(fd, "Axx", 3);
    fsync(fd);
    ftruncate(fd, 1);
    pwrite(fd, "B", 1, 2);
    fsync(fd);

    write(create("opened-dsync", O_DSYNC), "A", 1);
    fd = create("written-dsync", 0);
    pwritev2(fd, kept, 2, 0, RWF_DSYNC);
    pwritev2(fd, lost, 1, 0, 0);
    write(create("unsynced", 0), "x", 1);

    fsync(open(".", O_RDONLY));
    write(create("unnamed", O_DSYNC), "x", 1);
    return unlink("synced");
}
