"""A cluster whose nodes a test kills and starts itself."""

import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from launcher import Nodes
from local_cluster import TAGLINE


class Processes(Nodes):
    def __init__(self, nodes: int, shards: int) -> None:
        super().__init__(Path(tempfile.mkdtemp(prefix="tagline-")), nodes, shards)

    def program_to_start(self) -> str:
        return TAGLINE

    def run(self, *arguments: str) -> str:
        return subprocess.run([TAGLINE, *arguments, "--cluster", self.addresses], check=True, stdout=subprocess.PIPE, text=True, timeout=120).stdout

    def boot(self, *workers: str) -> None:
        self.start(*self.nodes)
        self.run("init")
        self.start_workers(*workers)
        self.run("wait")

    def close(self) -> None:
        self.stop(*self.processes, how=signal.SIGKILL)
        shutil.rmtree(self.folder)
