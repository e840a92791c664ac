"""Log nodes on machines that are network namespaces, whose racks can be made to drop every packet.

It needs root, iproute2, nftables and Go, and leaves the real network alone.
"""
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
from typing import Any

from harness import CLIENTS, TAGLINE, no_scene

PORT, OUTSIDE = 16100, "10.99.255.254"
IS_CONTROL = bool({"control", "--control"} & set(sys.argv[1:]))
PROGRAM = CLIENTS / "silent_rack_clients"


def shell(line: str, **how: Any) -> str:
    done = subprocess.run(line, shell=True, text=True, capture_output=True, check=False, **how)
    if done.returncode:
        no_scene(f"{line[:200]}: {done.stderr.strip()}")
    return done.stdout


class Machine:
    def __init__(self, number: int, rack: int) -> None:
        self.node: Any
        self.number, self.rack, self.address, self.node = number, rack, f"10.99.{rack}.{number}:{PORT}", None
        self.holder = subprocess.Popen(["unshare", "--net", "--uts", "sh", "-c", f"hostname machine-{number}; echo; exec sleep 900"], stdout=subprocess.PIPE)
        assert self.holder.stdout
        self.holder.stdout.readline()
        self.enter = f"nsenter --target {self.holder.pid} --net --uts"
        shell(f"ip link add port{number} type veth peer name eth0 netns {self.holder.pid} && ip link set port{number} master switch up")
        shell(f"{self.enter} sh -c 'ip addr add 10.99.{rack}.{number}/16 dev eth0 && ip link set eth0 up && ip link set lo up'")

    def go_silent(self) -> None:
        """Addresses still resolve, as behind a router, so a peer gets no error, only silence."""
        chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {side} eth0 drop; }}\n" for hook, side in (("input", "iif"), ("output", "oif")))
        shell(f"{self.enter} nft -f -", input=f"table ip silence {{\n{chains}}}\n")

    def come_back(self) -> None:
        shell(f"{self.enter} nft delete table ip silence")


class Cluster:
    """Machines are numbered from 1, and dealt to the racks in turn. Nothing outlives the `with`."""

    def __init__(self, machines: int, racks: int, flags: str = "") -> None:
        if "IS_IN_NAMESPACE" not in os.environ:
            shell(f"go build -buildvcs=false -o {PROGRAM}", cwd=pathlib.Path(__file__).parent / "silent_rack_clients")
            os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], {**os.environ, "IS_IN_NAMESPACE": "1"})
        self.machines: list[Machine]
        self.others: list[Any]
        self.size, self.racks, self.flags, self.machines, self.others = machines, racks, flags, [], []

    def __enter__(self) -> Any:
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="tagline-case-"))
        return self

    def __exit__(self, *_: object) -> None:
        processes = [it for machine in self.machines for it in (machine.node, machine.holder) if it] + self.others
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        shutil.rmtree(self.folder, ignore_errors=True)

    def boot(self) -> None:
        shell(f"ip link set lo up && ip link add switch type bridge && ip addr add {OUTSIDE}/16 dev switch && ip link set switch up")
        for number in range(1, self.size + 1):
            self.machines.append(Machine(number, 1 + (number - 1) % self.racks))
        self.addresses = ",".join(it.address for it in self.machines)
        founders = ",".join(f"{it.number}={it.address}@rack-{it.rack}" for it in self.machines)
        for it in self.machines:
            node = f"{it.enter} {TAGLINE} node --id {it.number} --dir {self.folder}/data-{it.number} --listen {it.address} --insecure --create {founders} {self.flags}"
            with (self.folder / f"node-{it.number}.log").open("a") as log:
                it.node = subprocess.Popen(node.split(), stdout=log, stderr=log)
        self.must("init --timeout 60s")
        self.must("wait --timeout 60s")

    def rack(self, number: int) -> Any:
        return [it for it in self.machines if it.rack == number]

    def must(self, words: str) -> str:
        return shell(f"{TAGLINE} {words} --cluster {self.addresses}")

    def start_clients(self, flags: str) -> Any:
        seeds = ",".join(it.address for it in self.machines[:self.racks])
        self.others.append(subprocess.Popen(f"{PROGRAM} --brokers {seeds} {flags}".split(), stdout=subprocess.PIPE))
        return self.others[-1]

    def logs(self) -> str:
        return "".join(log.read_text() for log in sorted(self.folder.glob("node-*.log")))


def report_of(clients: Any) -> Any:
    try:
        return json.loads(clients.communicate(timeout=120)[0])
    except (subprocess.TimeoutExpired, ValueError):
        no_scene("the clients gave no report")
