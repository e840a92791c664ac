"""Shell commands that bench/billing runs at given seconds of its load."""

import argparse
import contextlib
import math
import os
import signal
import subprocess
import sys
import threading
import time


class TimedCommand:
    """One `--run SECOND:COMMAND`. Its span is the whole seconds of the load in which it ran, and one more."""

    def __init__(self, text):
        second, _, self.line = text.partition(":")
        if not second.isdigit() or not self.line:
            raise argparse.ArgumentTypeError(f"expected SECOND:COMMAND, but got {text!r}")
        self.second = int(second)
        self.process = self.began = self.ended = None

    def span(self, seconds):
        return int(self.began), min(seconds, math.ceil(self.ended) + 1)

    def problem(self, seconds):
        if self.ended is None or self.ended > seconds:
            return f"`{self.line}` had not ended when the load did; give more --seconds"
        return self.process.returncode and f"`{self.line}` failed with status {self.process.returncode}"


@contextlib.contextmanager
def running_in_turn(commands, start, seconds, environment, spans_file):
    """Runs each command at its second, or when the one before it has ended if that is later.

    The span of each is added to `spans_file`, which the load reads when it is over.
    """
    over = threading.Event()

    def run_all():
        for command in commands:
            if over.wait(max(0, start + command.second - time.time())) or time.time() >= start + seconds:
                return
            command.began = max(command.second, time.time() - start)
            command.process = subprocess.Popen(
                ["bash", "-euo", "pipefail", "-c", command.line], env=os.environ | environment, stdout=sys.stderr, start_new_session=True
            )
            command.process.wait()
            command.ended = time.time() - start
            with spans_file.open("a") as spans:
                print(*command.span(seconds), file=spans)
            if command.process.returncode:
                return

    spans_file.touch()
    threading.Thread(target=run_all, daemon=True).start()
    try:
        yield
    finally:
        over.set()
        for process in (command.process for command in commands if command.process):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
