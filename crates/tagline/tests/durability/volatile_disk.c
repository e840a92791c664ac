// Preloaded into a process, this keeps a copy of what a power cut would leave of one folder.
//
// Bytes reach the copy only when the process syncs their file, or writes them with O_DSYNC, O_SYNC
// or RWF_DSYNC. Names reach it only when it syncs the folder. O_DIRECT alone makes nothing durable.
// A write or a sync that bypasses libc is not seen, so its data is lost and the test fails: a blind
// spot here cannot make a test pass.
//
//   $VOLATILE_FOLDER                 the folder, which has no folders in it
//   $VOLATILE_COPY/names             a line for each durable name: inode, a space, name
//   $VOLATILE_COPY/INODE.data        a file's durable bytes
//   $VOLATILE_COPY/INODE.link        the file itself, so that its inode is not used again
//   $VOLATILE_COPY/ignore-syncs      while this exists, nothing becomes durable
//   $VOLATILE_COPY/used-ring         exists once a write has gone through io_uring
//   $VOLATILE_COPY/has-ring          exists once the kernel has granted an io_uring
//   $VOLATILE_NO_RING                if set, io_uring is forbidden, as in many containers

#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define BEFORE_RING_WRITE note_ring_write
#define syscall syscall_with_visible_ring
#include "../../../testbed/src/chaos/visible_ring.c"
#undef syscall

// A sync takes this much longer, so that a cut is likely to catch whoever does not wait for one.
#define SYNC_DELAY_US 3000

// Bytes that were written and are not yet durable.
struct range {
    ino_t inode;
    off_t start, end;
    struct range *next;
};

static const char *folder, *copy;
static struct range *dirty;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void require(bool holds, const char *what) {
    if (!holds) {
        perror(what);
        abort();
    }
}

static char *in_copy(char *path, ino_t inode, const char *suffix) {
    int length = inode ? snprintf(path, PATH_MAX, "%s/%ju.%s", copy, (uintmax_t)inode, suffix)
                       : snprintf(path, PATH_MAX, "%s/%s", copy, suffix);
    require(length < PATH_MAX, "naming a file of the copy");
    return path;
}

// The inode of what `fd` refers to, if that is the folder or is in it. Otherwise zero.
static ino_t watched(int fd, bool *is_folder) {
    struct stat status;
    char proc[32], path[PATH_MAX] = {0};
    if (!folder || fstat(fd, &status) || !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)))
        return 0;
    snprintf(proc, sizeof proc, "/proc/self/fd/%d", fd);
    size_t length = strlen(folder);
    if (readlink(proc, path, sizeof path - 1) < 0 || strncmp(path, folder, length) ||
        (path[length] && path[length] != '/'))
        return 0;
    *is_folder = S_ISDIR(status.st_mode);
    if (!*is_folder)
        linkat(AT_FDCWD, proc, AT_FDCWD, in_copy(path, status.st_ino, "link"), AT_SYMLINK_FOLLOW);
    return status.st_ino;
}

// Makes a range of a file durable, and its length too. The caller has the lock.
static void save_range(ino_t inode, off_t start, off_t end) {
    static char buffer[1 << 16];
    char path[PATH_MAX];
    int from = open(in_copy(path, inode, "link"), O_RDONLY);
    if (from < 0 && errno == ENOENT)
        return; // It was deleted before it was first seen, so no name will lead to it.
    int to = open(in_copy(path, inode, "data"), O_WRONLY | O_CREAT, 0600);
    struct stat status;
    require(from >= 0 && to >= 0 && !fstat(from, &status), "opening a file to save it");
    // A range without an end stands for a truncation. After that, holes need not be copied.
    bool is_sparse = end == INT64_MAX;
    require(!is_sparse || !syscall(SYS_ftruncate, to, start), "shortening a copy");
    require(!syscall(SYS_ftruncate, to, status.st_size), "sizing a copy");
    while (start < end && (!is_sparse || (start = lseek(from, start, SEEK_DATA)) >= 0)) {
        size_t wanted = end - start < (off_t)sizeof buffer ? (size_t)(end - start) : sizeof buffer;
        ssize_t count = pread(from, buffer, wanted, start);
        if (count == 0)
            break;
        require(count > 0 && syscall(SYS_pwrite64, to, buffer, count, start) == count, "copying");
        start += count;
    }
    close(from);
    close(to);
}

// Makes the folder's names durable, and with `and_data` all that its files hold.
static void save_names(bool and_data) {
    char path[PATH_MAX], draft[PATH_MAX];
    DIR *listing = opendir(folder);
    FILE *names = fopen(in_copy(draft, 0, "names.draft"), "w");
    require(listing && names, "listing the folder");
    for (struct dirent *entry; (entry = readdir(listing));) {
        if (!strcmp(entry->d_name, ".") || !strcmp(entry->d_name, ".."))
            continue;
        bool is_folder = false;
        int fd = openat(dirfd(listing), entry->d_name, O_RDONLY);
        ino_t inode = fd < 0 ? 0 : watched(fd, &is_folder);
        require(!is_folder, "folders within the folder are not supported");
        close(fd);
        if (inode)
            fprintf(names, "%ju %s\n", (uintmax_t)inode, entry->d_name);
        if (inode && and_data)
            save_range(inode, 0, INT64_MAX);
    }
    closedir(listing);
    require(!fclose(names) && !rename(draft, in_copy(path, 0, "names")), "saving the names");
}

__attribute__((constructor)) static void take_all_for_durable(void) {
    copy = getenv("VOLATILE_COPY");
    folder = getenv("VOLATILE_FOLDER");
    require(copy && folder, "VOLATILE_COPY and VOLATILE_FOLDER must be set");
    save_names(true);
}

// Waits as a disk would, and says whether the sync is to have any effect.
static bool await_disk(void) {
    char path[PATH_MAX];
    usleep(SYNC_DELAY_US);
    return access(in_copy(path, 0, "ignore-syncs"), F_OK) != 0;
}

static void note_range(int fd, off_t start, off_t end, bool is_synced) {
    bool is_folder;
    ino_t inode = watched(fd, &is_folder);
    if (!inode)
        return;
    is_synced = is_synced && await_disk();
    pthread_mutex_lock(&lock);
    if (is_synced) {
        save_range(inode, start, end);
    } else {
        struct range *range = malloc(sizeof *range);
        require(range, "noting a write");
        *range = (struct range){inode, start, end, dirty};
        dirty = range;
    }
    pthread_mutex_unlock(&lock);
}

// Passes on the result of a write. An offset of -1 means the file's own position.
static ssize_t note_write(int fd, ssize_t count, off_t offset, int flags) {
    off_t start = count <= 0 || offset >= 0 ? offset : lseek(fd, 0, SEEK_CUR) - count;
    if (count > 0 && start >= 0) {
        bool is_synced = flags & (RWF_DSYNC | RWF_SYNC) || fcntl(fd, F_GETFL) & O_DSYNC;
        note_range(fd, start, start + count, is_synced);
    }
    return count;
}

static int sync_with(long call, int fd) {
    bool is_folder;
    ino_t inode = watched(fd, &is_folder);
    int result = syscall(call, fd);
    if (result || !inode || !await_disk())
        return result;
    pthread_mutex_lock(&lock);
    if (is_folder)
        save_names(false);
    else
        save_range(inode, 0, 0);
    for (struct range **link = &dirty, *range; (range = *link);) {
        if (range->inode == inode) {
            save_range(inode, range->start, range->end);
            *link = range->next;
            free(range);
        } else {
            link = &range->next;
        }
    }
    pthread_mutex_unlock(&lock);
    return 0;
}

int fsync(int fd) { return sync_with(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_with(SYS_fdatasync, fd); }

int ftruncate(int fd, off_t length) {
    int result = syscall(SYS_ftruncate, fd, length);
    if (!result)
        note_range(fd, length, INT64_MAX, false);
    return result;
}

ssize_t write(int fd, const void *bytes, size_t count) {
    return note_write(fd, syscall(SYS_write, fd, bytes, count), -1, 0);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    return note_write(fd, syscall(SYS_writev, fd, parts, count), -1, 0);
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t offset) {
    return note_write(fd, syscall(SYS_pwrite64, fd, bytes, count, offset), offset, 0);
}

ssize_t pwritev(int fd, const struct iovec *parts, int count, off_t offset) {
    return note_write(fd, syscall(SYS_pwritev, fd, parts, count, offset, 0L), offset, 0);
}

ssize_t pwritev2(int fd, const struct iovec *parts, int count, off_t offset, int flags) {
    return note_write(fd, syscall(SYS_pwritev2, fd, parts, count, offset, 0L, flags), offset, flags);
}

// A thread makes each write, with its flags, and the kernel then repeats it. The process goes on
// meanwhile, so a cut catches it if it does not wait for the completion.
static void note_ring_write(struct io_uring_sqe *entry) {
    char path[PATH_MAX];
    struct iovec part = {(void *)entry->addr, entry->len};
    if (entry->opcode == IORING_OP_WRITE && pwritev2(entry->fd, &part, 1, entry->off, entry->rw_flags) > 0)
        close(open(in_copy(path, 0, "used-ring"), O_WRONLY | O_CREAT, 0600));
}

long syscall(long number, ...) {
    char path[PATH_MAX];
    long it[6];
    va_list arguments;
    va_start(arguments, number);
    for (int nth = 0; nth < 6; nth++)
        it[nth] = va_arg(arguments, long);
    va_end(arguments);
    if (number == SYS_io_uring_setup && getenv("VOLATILE_NO_RING"))
        return errno = EPERM, -1;
    long result = syscall_with_visible_ring(number, it[0], it[1], it[2], it[3], it[4], it[5]);
    if (number == SYS_io_uring_setup && result >= 0)
        close(open(in_copy(path, 0, "has-ring"), O_WRONLY | O_CREAT, 0600));
    return result;
}

// On a 64-bit system these are other names for the same calls.
_Static_assert(sizeof(off_t) == sizeof(long) && sizeof(long) == 8, "a 64-bit system is needed");
int ftruncate64(int, off64_t) __attribute__((alias("ftruncate")));
ssize_t pwrite64(int, const void *, size_t, off64_t) __attribute__((alias("pwrite")));
ssize_t pwritev64(int, const struct iovec *, int, off64_t) __attribute__((alias("pwritev")));
ssize_t pwritev64v2(int, const struct iovec *, int, off64_t, int) __attribute__((alias("pwritev2")));
