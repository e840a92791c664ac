"""Disks whose reads fail with EIO for a while, although their contents are intact and their writes succeed."""
import subprocess
from typing import Any

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int is_spared(int fd) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return *getenv("SPARED") && readlink(link, path, sizeof path - 1) > 0 && strstr(basename(path), getenv("SPARED"));
}
ssize_t pread64(int fd, void *into, size_t len, off64_t at) {
    if (access(getenv("FAILS_WHILE"), F_OK) == 0 && !is_spared(fd)) return errno = EIO, -1;
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, into, len, at);
}
"""


def boot_with_failing_reads(site: Any, spared: str = "") -> Any:
    """Gives, for each node, the file that makes its reads fail while it exists, but for those of files with `spared` in their names."""
    shim, usual, switches = site.folder / "unreadable.so", site.env, {node: site.folder / f"fails-{node}" for node in site.nodes}
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-", "-ldl"], input=SHIM, text=True, check=True)
    for node, switch in switches.items():
        site.env = usual | {"LD_PRELOAD": str(shim), "FAILS_WHILE": str(switch), "SPARED": spared}
        site.start(node)
    site.env = usual
    site.settle()
    return switches
