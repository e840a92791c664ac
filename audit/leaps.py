"""Wall clocks that are a little ahead for some seconds, which no node can tell from an outage, and a monotonic clock that jumps."""

import contextlib
import signal
import struct
import subprocess
import time
from pathlib import Path

from . import clocks

LEAPS = ("boot_ahead", "step_during_failover", "monotonic_jump")
AHEAD_S = 600  # too little to make one of the workload's events from the future valid
WRONG_FOR_S = 5
JUMP_S = 8 * 86_400  # more than any retention


def environment(folder, nodes):
    """As that of `clocks`, for the monotonic clocks too."""
    wall, library = clocks.environment(folder, nodes)["LD_PRELOAD"], folder.with_name("monotonic.so")
    subprocess.run(["cc", "-D_GNU_SOURCE", "-shared", "-fPIC", Path(__file__).with_name("monotonic.c"), "-o", library], check=True)
    for node in range(nodes):
        (folder / f"node-{node + 1}.monotonic").write_bytes(bytes(8))
    return {"LD_PRELOAD": f"{wall}:{library}"}


class Leaps:
    """A part of `Faults`. Only at `--speed 1` are there events from clocks that are ahead, which a leap could let carry a watermark off.

    A watermark may gain as much as the clocks were wrong for, so `--clock-error-ms` must allow that, and be far below `AHEAD_S`.
    """

    def _add(self, node, clock, seconds):
        with (self.cluster.folder / f"{node}.{clock}").open("r+b") as file:
            (before,) = struct.unpack("q", file.read())
            file.seek(0)
            file.write(struct.pack("q", before + seconds))

    @contextlib.contextmanager
    def _ahead(self):
        for node in self.nodes:
            self._add(node, "clock", AHEAD_S)
        try:
            yield
            time.sleep(WRONG_FOR_S)
        finally:
            for node in self.nodes:
                self._add(node, "clock", -AHEAD_S)

    def boot_ahead(self):
        with contextlib.ExitStack() as wrong, contextlib.ExitStack() as off:
            off.enter_context(self.cluster.dead(*self.nodes, *self.workers))
            wrong.enter_context(self._ahead())
        self._outlast("clocks that were ahead at a boot")

    def step_during_failover(self):
        leader = self.leader()
        with self._ahead():
            self._linger(1)
            self.cluster.signal([leader], self.random.choice([signal.SIGTERM, signal.SIGKILL]))
        self._outlast("a step of all clocks during a failover")

    def monotonic_jump(self):
        """The judges demand that every stream still begins at offset 0, and that a group keeps its offset."""
        self._add(node := self.leader(), "monotonic", JUMP_S)
        self._outlast(f"a jump of the monotonic clock of {node}")
        time.sleep(10)
        self.cluster.signal([node], signal.SIGKILL)
