"""A cluster, and the clients as child processes."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))
from launcher import Up, free_ports, wait_for

BUILD = Path(os.environ["CLIENTS_BUILD"])
PATIENCE_S = 120
# librdkafka's main thread wakes at least once a second, whatever its brokers do.
DEADLOCK_S = 10


def wait_until(what, is_so):
    return wait_for(f"this: {what}", is_so, PATIENCE_S, every=0.05)


class Tagline(Up):
    """`tagline up`, which restarts the nodes that die."""

    def __init__(self, executable, options="--workers 0"):
        self.executable, self.home = executable, tempfile.TemporaryDirectory()
        super().__init__(executable, Path(self.home.name, "cluster"), f"--log-nodes 3 --shards 3 {options}".split(), free_ports(8))
        self.addresses = [f"127.0.0.1:{self.port + node}" for node in range(3)]
        self.launch()

    def wait_until_ready(self):
        super().wait_until_ready(PATIENCE_S)

    def settled_leader(self, shard):
        """The process that leads a shard, once every node is up and every replica is in sync."""

        def find():
            command = [self.executable, "status", "--json", "--cluster", ",".join(self.addresses)]
            printed = subprocess.run(command, capture_output=True).stdout
            status = json.loads(printed) if printed else {"shards": []}
            if status["shards"] and all(it["leader"] and len(it["in_sync"]) == 3 for it in status["shards"]):
                leader = status["shards"][shard]["leader"]
                pid = next(node["pid"] for node in status["nodes"] if node["id"] == leader)
                return Path(f"/proc/{pid}").exists() and pid

        return wait_until("the cluster has healed", find)

    def run(self, line):
        """What one of its commands prints."""
        command = [self.executable, *line.split(), "--cluster", ",".join(self.addresses)]
        return subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=PATIENCE_S).stdout

    @contextlib.contextmanager
    def without(self, *ids):
        """Kills these nodes, and keeps `up` from restarting them meanwhile."""
        self.settled_leader(0)
        command = [self.executable, "status", "--json", "--cluster", ",".join(self.addresses)]
        nodes = json.loads(subprocess.check_output(command))["nodes"]
        with self.held():
            for node in nodes:
                if node["id"] in ids:
                    os.kill(node["pid"], signal.SIGKILL)
            yield

    def back_up(self):
        """Gives a function that replaces the cluster with one that is restored from this moment."""
        backup, folder = tempfile.mkdtemp(dir=self.home.name), Path(self.home.name, "cluster")
        self.run(f"backup --to {backup}")

        def restore():
            self.up.terminate()
            self.up.wait()
            shutil.rmtree(folder)
            subprocess.run([self.executable, "restore", "--from", backup, "--dir", folder], check=True, stdout=subprocess.DEVNULL)
            self.start()

        return restore

    def stop(self):
        self.kill()
        printed = self.output
        self.home.cleanup()
        assert "panicked" not in printed, printed


class Child:
    """A running client. `rows` collects what it prints, as (partition, offset, value)."""

    running = []

    def __init__(self, command, may_deadlock=False):
        self.command, self.rows, self.errors = command, [], tempfile.TemporaryFile("w+")
        self.may_deadlock, self.last_sleep = may_deadlock, (None, 0)
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=self.errors, text=True)
        self.reader = threading.Thread(target=self.collect, daemon=True)
        self.reader.start()
        Child.running.append(self)

    def collect(self):
        for partition, offset, *value in map(str.split, self.process.stdout):
            self.rows.append((int(partition), int(offset), " ".join(value)))

    def values(self):
        if self.process.poll():
            self.finish()
        return [value for _, _, value in self.rows[:]]

    def wait_for(self, what, is_so):
        """Waits until `is_so` holds for the values that it has read. Gives False if the client's own bug stops it first.

        That bug is in journal/bugs/librdkafka-deadlocks-in-a-check.md. It excuses only librdkafka at its default settings."""
        wait_until(f"{self.command} has read {what}", lambda: is_so(set(self.values())) or self.may_deadlock and self.is_deadlocked())
        if not (has_read := is_so(set(self.values()))):
            print(f"librdkafka deadlocked before it had read {what}, which is a known issue", file=sys.stderr)
        return has_read

    def is_deadlocked(self):
        """Whether librdkafka's main thread has been in one sleep for so long that it can only be waiting for a lock."""
        sleep = None
        for path in Path(f"/proc/{self.process.pid}/task").glob("*/status"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                status = dict(line.split(":\t", 1) for line in path.read_text().splitlines() if ":\t" in line)
                if status["Name"] == "rdk:main" and status["State"].startswith("S"):
                    sleep = status["voluntary_ctxt_switches"]
        if sleep is None or sleep != self.last_sleep[0]:
            self.last_sleep = sleep, time.monotonic()
        return time.monotonic() - self.last_sleep[1] > DEADLOCK_S

    def send(self, values):
        self.process.stdin.write("".join(f"{value}\n" for value in values))
        self.process.stdin.flush()
        return self

    def finish(self):
        """Ends its input, and waits for it to succeed."""
        self.process.stdin.close()
        code = self.process.wait(PATIENCE_S)
        self.reader.join()
        self.errors.seek(0)
        assert code == 0, f"{self.command} ended with {code}:\n{self.errors.read()[-3000:]}"
        return self.rows

    def leave(self):
        self.process.terminate()
        return self.finish()

    @staticmethod
    def kill_all():
        while Child.running:
            child = Child.running.pop()
            child.process.kill()
            child.process.wait()


class Wrapped:
    """A client behind the commands that README.md describes."""

    reports_acknowledgements = True

    def __init__(self, name, program, idempotence=(), may_deadlock=False):
        self.name, self.program, self.idempotence, self.may_deadlock = name, program, idempotence, may_deadlock

    def produce(self, bootstrap, topic, codec="default", idempotent=False):
        return Child([*self.program, "produce", bootstrap, topic, codec, *(self.idempotence if idempotent else ())])

    def consume(self, bootstrap, topic, group):
        return Child([*self.program, "consume", bootstrap, topic, group], self.may_deadlock)

    def run(self, *arguments):
        """What any other of its commands prints."""
        done = subprocess.run([*self.program, *arguments], capture_output=True, text=True, timeout=PATIENCE_S)
        assert done.returncode == 0, done.stderr[-3000:]
        return done.stdout.strip()


class Kcat:
    """kcat sends no keys, and says only by its exit code that everything was acknowledged."""

    name, reports_acknowledgements = "kcat", False

    def produce(self, bootstrap, topic, codec="default", idempotent=False):
        options = [] if codec == "default" else ["-X", f"compression.codec={codec}"]
        options += ["-X", "enable.idempotence=true"] if idempotent else []
        return Child(["kcat", "-P", "-b", bootstrap, "-t", topic, *options])

    def consume(self, bootstrap, topic, group):
        options = ["-u", "-f", "%p %o %s\n", "-X", "auto.offset.reset=earliest"]
        return Child(["kcat", "-b", bootstrap, *options, "-G", group, topic])


PYTHON = Wrapped("python", [sys.executable, Path(__file__).with_name("client.py")], ["idempotent"], may_deadlock=True)
# With the setting that docs/kafka.md advises against that deadlock. It reads beside PYTHON wherever nodes fail, and has no excuse.
PYTHON_AS_ADVISED = Wrapped("advised", ["env", "CLIENT_SETTINGS=metadata.recovery.strategy=none", *PYTHON.program])
JAVA = Wrapped("java", ["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", f"{BUILD}/java/*:{BUILD}/java", "Client"])
GO = Wrapped("go", [BUILD / "franz-go"])
CLIENTS = [Kcat(), PYTHON, JAVA, GO]
