"""Log nodes whose wall clocks are wrong by more than any stream's retention. The machine's own clock is not touched. This needs a C compiler."""

import contextlib
import signal
import struct
import subprocess
import time
from pathlib import Path

from .cluster import wait_for

CLOCK_FAULTS = ("one_wrong_clock", "all_clocks_jump")
SHIFTS_S = (30 * 86_400, 400 * 86_400, -30 * 86_400, -7200)


def environment(folder, nodes):
    """What `up` needs, so that its log nodes' clocks can be shifted."""
    folder.mkdir()
    library = folder.with_name("clock.so")
    subprocess.run(["cc", "-D_GNU_SOURCE", "-shared", "-fPIC", Path(__file__).with_name("clock.c"), "-o", library], check=True)
    for node in range(nodes):
        (folder / f"node-{node + 1}.clock").write_bytes(bytes(8))
    return {"LD_PRELOAD": str(library)}


class Clocks:
    """A part of `Faults`. The judges demand that every stream still begins at offset 0, and that no valid event was rejected."""

    @contextlib.contextmanager
    def _shifted(self, nodes):
        def shift(seconds):
            for node in nodes:
                with (self.cluster.folder / f"{node}.clock").open("r+b") as file:
                    file.write(struct.pack("q", seconds))

        shift(seconds := self.random.choice(SHIFTS_S))
        print(f"  {nodes} by {seconds} s", flush=True)
        try:
            if self.random.random() < 0.5:
                self.cluster.signal(nodes, signal.SIGKILL)
            yield
        finally:
            shift(0)

    def one_wrong_clock(self):
        """It is outvoted, so work goes on. The node's own log shows that its clock was wrong."""
        with self._shifted([node := self.leader()]):
            self._outlast(f"the wrong clock of {node}")
            self.cluster.signal([node], signal.SIGKILL)
            last_line = lambda: (self.cluster.folder / f"{node}.log").read_text(errors="replace").splitlines()[-1]
            wait_for("a line with the wrong time", lambda: not last_line().startswith(time.strftime("%FT%H", time.gmtime())))
            self._outlast(f"the restart of {node} with a wrong clock")

    def all_clocks_jump(self):
        """Producers are refused, `status` says why, and they are accepted again once the clocks are right."""
        with self._shifted(self.nodes):
            wait_for("status to blame the clocks", lambda: all(shard["clock_skew"] for shard in self.cluster.status()["shards"] if shard["id"]), 30)
            self.cluster.faults_landed += 1
            with self._outage("a jump of all clocks"):
                time.sleep(3)
                self.kill_leader()
                time.sleep(2)
        self._outlast("clocks that were put right")
