"""What Linux says of processes and disks, and a control group that can slow the disk for some processes."""

import contextlib
import os
import time
from pathlib import Path

CGROUPS = Path("/sys/fs/cgroup")


def stat(pid):
    """The fields of /proc/PID/stat from the third on, or none if the process has gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


def children(parent, argument=None):
    """The children of a process, or those of them that have the given argument."""
    found = []
    for pid in sorted(int(entry.name) for entry in Path("/proc").glob("[0-9]*")):
        with contextlib.suppress(OSError):
            if stat(pid)[1:2] == [str(parent)] and argument in (None, *Path(f"/proc/{pid}/cmdline").read_text().split("\0")):
                found.append(pid)
    return found


def cpu_seconds(pids):
    return sum(int(ticks) for pid in pids for ticks in stat(pid)[11:13]) / os.sysconf("SC_CLK_TCK")


def resident_bytes(pids):
    return sum(int(pages) for pid in pids for pages in stat(pid)[21:22]) * os.sysconf("SC_PAGE_SIZE")


class Disk:
    """The whole block device that holds a folder. For a folder in memory, `number` is None and no writes are counted."""

    def __init__(self, folder):
        device = os.stat(folder).st_dev
        self.path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
        if not self.path.exists():
            self.number = None
            return
        if (self.path / "partition").exists():
            self.path = self.path.parent
        self.number = (self.path / "dev").read_text().strip()

    def bytes_written(self):
        return 512 * int((self.path / "stat").read_text().split()[6]) if self.number else 0

    def bytes_read(self):
        return 512 * int((self.path / "stat").read_text().split()[2]) if self.number else 0


class ControlGroup:
    """Counts and limits what its processes write to one disk.

    With version 1 of control groups it sees direct and synced writes, but not the file system's journal or background writeback.
    """

    def __init__(self, path, disk):
        self.path, self.disk = path, disk
        self.version_2 = (path / "io.max").exists()

    @classmethod
    def create(cls, name, disk):
        """Gives None if this machine or this user cannot have one."""
        for parent, control in ((CGROUPS / "blkio", "blkio.throttle.write_bps_device"), (CGROUPS, "io.max")):
            if (parent / "cgroup.procs").exists():
                with contextlib.suppress(OSError):
                    (parent / name).mkdir()
                    if (parent / name / control).exists():
                        group = cls(parent / name, disk)
                        # Some kernels count only once a rule has been written.
                        group.limit_writes(None)
                        return group
                    (parent / name).rmdir()
        return None

    def join(self):
        (self.path / "cgroup.procs").write_text(str(os.getpid()))

    def limit_writes(self, bytes_per_second):
        """None lifts the limit."""
        if self.version_2:
            (self.path / "io.max").write_text(f"{self.disk.number} wbps={bytes_per_second or 'max'}")
        else:
            (self.path / "blkio.throttle.write_bps_device").write_text(f"{self.disk.number} {bytes_per_second or 0}")

    def bytes_written(self):
        file, opening = ("io.stat", "wbytes=") if self.version_2 else ("blkio.throttle.io_service_bytes", "Write ")
        for line in (self.path / file).read_text().splitlines():
            if line.startswith(self.disk.number + " ") and opening in line:
                return int(line.partition(opening)[2].split()[0])
        return 0

    def remove(self):
        """Waits for its processes, which have been killed, to be gone."""
        self.limit_writes(None)
        deadline = time.time() + 60
        while (self.path / "cgroup.procs").read_text() and time.time() < deadline:
            time.sleep(0.1)
        self.path.rmdir()
