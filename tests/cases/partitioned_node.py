"""Three nodes, of which the last can be cut off from the other nodes and the workers while some clients still reach it.

Importing this module moves the case into a private network namespace. That node gets a second one.
"""
import os
import shutil
import socket
import ssl
import subprocess
import sys
from typing import Any

if "PARTITIONED_NODE" not in os.environ:
    if not all(map(shutil.which, ["unshare", "nsenter", "ip", "nft"])) or subprocess.run(["unshare", "-rn", "true"], check=False).returncode:
        print("could not set the scene: it needs `unshare -rn`, nsenter, ip and nft")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-rn", sys.executable, "-B", *sys.argv], os.environ | {"PARTITIONED_NODE": "1"})

from harness import TAGLINE, Site, eventually
from secured import PASSWORD

LONER = 3
MAIN_IP, LONER_IP, BYSTANDER_IP = "10.77.0.1", "10.77.0.3", "10.77.0.9"


class Partitioned(Site):
    """A client that binds BYSTANDER_IP is never cut off."""

    def __init__(self, shards: Any = 2) -> None:
        subprocess.run("ip link set lo up", shell=True, check=True)
        super().__init__(3, shards)
        space = self.processes["namespace"] = subprocess.Popen(["unshare", "-n", "sleep", "900"])
        eventually(lambda: os.readlink(f"/proc/{space.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10)
        self.enter, self.is_cut = ["nsenter", "-t", str(space.pid), "-n"], False
        subprocess.run(["sh", "-ec", (f"ip link add name near type veth peer name far netns {space.pid}; ip addr add {MAIN_IP}/24 dev near;"
                                     f"ip addr add {BYSTANDER_IP}/24 dev near; ip link set near up")], check=True)
        self.at_loner(f"ip link set lo up; ip addr add {LONER_IP}/24 dev far; ip link set far up")

    def at_loner(self, script: str) -> None:
        subprocess.run([*self.enter, "sh", "-ec", script], check=True)

    def address(self, node: int) -> Any:
        return f"{LONER_IP if node == LONER else MAIN_IP}:{self.port + node}"

    @property
    def addresses(self) -> Any:
        return ",".join(self.address(node) for node in self.nodes if node != LONER or not self.is_cut)

    def spawn(self, name: Any, *args: Any, stderr: Any = None) -> None:
        is_open = name in self.nodes and "TAGLINE_TLS" not in self.env
        command = [*(self.enter if name == LONER else []), TAGLINE, *map(str, args), *(["--insecure"] if is_open else [])]
        with open(self.folder / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=self.env)

    def cut(self) -> None:
        self.is_cut = True
        self.at_loner("nft add table inet cut;" + "".join(
            f"nft add chain inet cut {hook} '{{ type filter hook {hook} priority 0; }}'; nft add rule inet cut {hook} ip {end} {MAIN_IP} drop;"
            for hook, end in [("input", "saddr"), ("output", "daddr")]))

    def mend(self) -> None:
        self.is_cut = False
        self.at_loner("nft delete table inet cut")

    def ask_loner(self, *args: Any, seconds: float = 25, **env: str) -> tuple[bool, str]:
        """Runs a command on that node's side of the cut. Gives whether it succeeded in time, and all that it printed."""
        line = [*self.enter, "timeout", str(seconds), TAGLINE, *map(str, args), "--cluster", self.address(LONER)]
        done = subprocess.run(line, env=self.env | env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
        return done.returncode == 0, done.stdout


class SecuredPartitioned(Partitioned):
    def __init__(self) -> None:
        super().__init__(shards=3)
        subprocess.run([TAGLINE, "certs", "--dir", self.folder / "pki", f"localhost,{MAIN_IP},{LONER_IP}"], check=True, capture_output=True)
        self.context = ssl.create_default_context(cafile=self.folder / "pki/ca.pem")
        for env in (self.env, os.environ):
            env.update(TAGLINE_TLS=str(self.folder / "pki/localhost"), TAGLINE_NEW_PASSWORD=PASSWORD)

    def connect(self, node: int, seconds: float) -> Any:
        return self.context.wrap_socket(socket.create_connection((LONER_IP, self.port + node), seconds, (BYSTANDER_IP, 0)), server_hostname=LONER_IP)
