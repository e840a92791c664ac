"""Disks whose reads fail with EIO for a while, although their contents are intact and their writes succeed."""
import subprocess
from typing import Any

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
ssize_t pread64(int fd, void *into, size_t len, off64_t at) {
    if (access(getenv("FAILS_WHILE"), F_OK) == 0) return errno = EIO, -1;
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, into, len, at);
}
"""


def boot_with_failing_reads(site: Any) -> Any:
    """Gives, for each node, the file that makes its reads fail while it exists."""
    shim, usual, switches = site.folder / "unreadable.so", site.env, {node: site.folder / f"fails-{node}" for node in site.nodes}
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-", "-ldl"], input=SHIM, text=True, check=True)
    for node, switch in switches.items():
        site.env = usual | {"LD_PRELOAD": str(shim), "FAILS_WHILE": str(switch)}
        site.start(node)
    site.env = usual
    site.settle()
    return switches
