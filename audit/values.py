"""Faults aimed at the value logs, which take entries of 40 KiB or more. They need `--heavy`."""

import contextlib
import os
import time

from .cluster import Hang, wait_for
from .mechanisms import value_segments

VALUE_FAULTS = ("damage_values", "stall_value_syncs")
LARGE_BYTES = 100_000


class Values:
    """A part of `Faults`."""

    def _value_segments(self, node):
        return wait_for(f"a value log on {node}", lambda: value_segments(self.cluster.folder / node))

    def damage_values(self):
        """Values are changed or lost, while the write-ahead log that points to them is whole."""
        self._damage_until_met(self._damage_values)

    def _damage_values(self):
        self._value_segments(self.rotting)
        with self.cluster.dead(self.rotting):
            for path in value_segments(self.cluster.folder / self.rotting):
                used, how = len(path.read_bytes().rstrip(b"\0")), self.random.choice(["flip", "lose the end", "cut short", "lose", "spare"])
                print(" ", how, path.name, flush=True)
                start = max(0, used - self.random.choice([1, 5000, 300_000, 2_000_000]))
                if how == "lose":
                    path.unlink()
                elif how == "cut short":
                    os.truncate(path, start)
                elif how != "spare" and used:
                    with path.open("r+b") as file:
                        file.seek(self.random.randrange(used) if how == "flip" else start)
                        file.write(b"\xa5\x5a" if how == "flip" else bytes(used - start))
        self.cluster.heal()
        with self.cluster.changing:
            self.cluster.insist("wait", "--timeout", "30s")  # so that it leads, and serves what it has
        self.cluster.command("stream", "read", "bids", errors="replace"), self.cluster.command("stream", "read", "impressions", errors="replace")

    def stall_value_syncs(self):
        """On all nodes but one, only the syncs of value logs hang. No large record that is sent meanwhile may be acknowledged."""
        landed = self.cluster.faults_landed
        with contextlib.ExitStack() as stalled:
            for node in self.random.sample(self.nodes, len(self.nodes) - 1):
                paths = {path.with_stem(f"{int(path.stem) + n:0{len(path.stem)}}") for path in self._value_segments(node) for n in range(20)}
                stalled.enter_context(self._tampering(node, "fsync,fdatasync", "delay_enter=20s", paths))
            time.sleep(0.5)
            began, first = time.time(), len(self.history.sends)
            time.sleep(3)
            ended = time.time()
        large = [send for send in self.history.sends[first:] if len(send.value or b"") > LARGE_BYTES and began < send.sent < ended]
        if not large or self.cluster.faults_landed == landed:
            raise Hang("a large record, and a sync of a value log")
        if saved := [send for send in large if send.outcome == "ok" and send.answered < ended]:
            self.history.troubles.append(("P2 P6 majority", f"{len(saved)} of {len(large)} large records were acknowledged while value logs could not be synced"))
