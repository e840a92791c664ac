"""Records what the machine itself went through in each second, so that a slow second can be traced to it or not."""

import os
import time
from pathlib import Path

NAP_SECONDS = 0.02
HEADER = "second busy% stolen% io_wait% pause_ms retransmits tcp_timeouts disk_mib"


def counter(file, group, name):
    names, values = (line.split() for line in Path(file).read_text().splitlines() if line.startswith(group))
    return int(values[names.index(name)])


def totals():
    user, nice, system, idle, io_wait, irq, soft_irq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    written = next(int(line.split()[1]) for line in Path("/proc/vmstat").read_text().splitlines() if line.startswith("pgpgout"))
    resent, timeouts = counter("/proc/net/snmp", "Tcp:", "RetransSegs"), counter("/proc/net/netstat", "TcpExt:", "TCPTimeouts")
    return user + nice + system + irq + soft_irq, stolen, io_wait, resent, timeouts, written


def record(path, start):
    """`pause_ms` is the most by which a short sleep overran, as it does when the host stops the machine."""
    with open(path, "w", buffering=1) as file:
        print(HEADER, file=file)
        before, cores = totals(), os.cpu_count()
        while True:
            second, pause = (time.time() - start) // 1, 0
            while (began := time.time()) < start + second + 1:
                time.sleep(NAP_SECONDS)
                pause = max(pause, time.time() - began - NAP_SECONDS)
            after = totals()
            busy, stolen, io_wait, resent, timeouts, kib = (now - then for now, then in zip(after, before))
            print(int(second), busy // cores, stolen // cores, io_wait // cores, round(pause * 1000), resent, timeouts, kib // 1024, file=file)
            before = after
