"""Follows docs/kubernetes.md with the pods that the Helm chart describes, run as processes in network namespaces.

This stands in for the kubelet and for DNS. As there, a pod gets a new address and machine whenever it is replaced, and its old address falls silent.
Run it as root in private network and mount namespaces, with `helm` and `tagline` on the PATH.
"""

import http.client
import itertools
import json
import os
import re
import signal
import ssl
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import yaml

CHART = Path(__file__).resolve().parents[2] / "deploy/chart"
PATIENCE_S = 90


def run(*command: object, env: dict[str, str] | None = None) -> str:
    return subprocess.run(list(map(str, command)), env=env, check=True, stdout=subprocess.PIPE, text=True, timeout=PATIENCE_S).stdout


def wait_for(what: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.05)


class Pod:
    """One pod of a StatefulSet. Its volumes are folders that outlive it."""

    def __init__(self, folder: Path, owner: dict[str, Any], index: int, serial: int) -> None:
        self.name = f"{owner['metadata']['name']}-{index}"
        self.host, self.address = f"{self.name}.{owner['spec']['serviceName']}.default.svc", f"192.0.2.{serial}"
        self.machine = f"machine-{serial}"
        [self.container] = owner["spec"]["template"]["spec"]["containers"]
        fields = {"metadata.name": self.name, "spec.nodeName": self.machine, "metadata.labels['apps.kubernetes.io/pod-index']": str(index)}
        self.env = {"PATH": os.environ["PATH"], "TMPDIR": str(folder)}
        for variable in self.container["env"]:
            value = variable.get("value") or fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
            mount = next((it for it in self.container["volumeMounts"] if value.startswith(it["mountPath"])), None)
            if mount:
                value = str(folder / ("pki/ads" if mount["name"] == "tls" else self.name)) + value.removeprefix(mount["mountPath"])
            self.env[variable["name"]] = re.sub(r"\$\((\w+)\)", lambda found: self.env[found[1]], value)

        self.sandbox = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        wait_for("a namespace", lambda: os.readlink(f"/proc/{self.sandbox.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        self.link, self.inside = f"pod{serial}", ["nsenter", "--net", "--target", str(self.sandbox.pid)]
        run("ip", "link", "add", self.link, "master", "br0", "up", "type", "veth", "peer", "name", "eth0", "netns", self.sandbox.pid)
        run(*self.inside, "sh", "-ec", f"ip link set lo up; ip address add {self.address}/24 dev eth0; ip link set eth0 up")
        with (folder / f"{self.name}.log").open("a") as log:
            command = [*self.inside, *self.container.get("command", ["tagline"]), *self.container["args"]]
            self.process = subprocess.Popen(command, env=self.env, stdout=log, stderr=log)

    def passes_probes(self) -> bool:
        # The kubelet checks no certificate either.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        for probe in (it["httpGet"] for key, it in self.container.items() if key.endswith("Probe")):
            assert probe["scheme"] == "HTTPS"
            connection = http.client.HTTPSConnection(self.address, probe["port"], timeout=5, context=context)
            try:
                connection.request("GET", probe["path"])
                if connection.getresponse().status != 200:
                    return False
            except (OSError, http.client.HTTPException):
                assert self.process.poll() is None, f"{self.name} has exited"
                return False
            finally:
                connection.close()
        return True

    def delete(self, how: signal.Signals) -> None:
        # A machine that fails closes no connections.
        if how == signal.SIGKILL:
            run("ip", "link", "delete", self.link)
        self.process.send_signal(how)
        self.process.wait(PATIENCE_S)
        self.sandbox.kill()
        self.sandbox.wait()


class Release:
    """The chart, installed under the name `ads`."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.serials, self.charges = folder, itertools.count(1), 0
        self.values = ["image=tagline", "tlsSecret=ads-tls"]
        self.sets: dict[str, dict[str, Any]] = {}
        self.pods: dict[tuple[str, int], Pod] = {}
        self.publish_names()
        run("mount", "--bind", folder / "hosts", "/etc/hosts")

    def publish_names(self) -> None:
        (self.folder / "hosts").write_text("".join(f"{pod.address} {pod.host}\n" for pod in self.pods.values()))

    def upgrade(self, *values: str) -> None:
        """Starts the pods that are missing. Others get the new values when they are replaced."""
        self.values += values
        manifests = yaml.safe_load_all(run("helm", "template", "ads", CHART, "--kube-version", "1.31.0", "--set", ",".join(self.values)))
        self.sets = {it["metadata"]["name"]: it for it in manifests if it and it["kind"] == "StatefulSet"}
        for name, owner in self.sets.items():
            first = owner["spec"]["ordinals"]["start"]
            for index in range(first, first + owner["spec"]["replicas"]):
                if (name, index) not in self.pods:
                    self.pods[name, index] = Pod(self.folder, owner, index, next(self.serials))
        self.publish_names()

    def replace(self, keys: list[tuple[str, int]], how: signal.Signals) -> None:
        for key in keys:
            self.pods.pop(key).delete(how)
        self.upgrade()
        self.wait_until_ready()

    def wait_until_ready(self) -> None:
        for pod in self.pods.values():
            wait_for(pod.name, pod.passes_probes)

    def tagline(self, *arguments: object) -> str:
        """Runs a command as `kubectl exec` would."""
        pod = self.pods["ads-node", 1]
        return run(*pod.inside, "tagline", *arguments, env=pod.env)

    def charge_one_more(self, after: str) -> None:
        self.charges += 1
        number, now = self.charges, int(time.time() * 1000)
        self.tagline("stream", "write", "impressions", json.dumps({"impression_id": f"i{number}", "advertiser": "acme", "cpc": 5, "ts": now}))
        self.tagline("stream", "write", "clicks", json.dumps({"click_id": f"c{number}", "impression_id": f"i{number}", "ts": now}))
        rows = [json.loads(it) for it in self.tagline("stream", "read", "charges", "--follow", "--limit", number).splitlines()]
        assert [(it["click_id"], it["seq"], it["total"]) for it in rows] == [(f"c{it}", it, 5 * it) for it in range(1, number + 1)], rows
        print(f"ok: billing goes on after {after}", flush=True)

    def shows_present_racks(self) -> bool:
        racks = {it["rack"] for it in json.loads(self.tagline("status", "--json"))["nodes"] if it["up"]}
        return racks == {pod.machine for pod in self.pods.values()}


def follow_the_guide(release: Release) -> None:
    run("tagline", "certs", "--dir", release.folder / "pki", "ads" + "".join(f",ads-node-{it}.ads-node.default.svc" for it in range(1, 21)))
    release.upgrade()
    found = re.search(r"\b[0-9a-f]{16,}\b", release.tagline("init", "--timeout", "2m"))
    assert found, "init printed no id"
    release.wait_until_ready()
    release.tagline("job", "start", "billing", "--partitions", 2)
    release.charge_one_more("the start")

    release.upgrade(f"clusterId={found[0]}")
    for key in sorted(release.pods, reverse=True):
        release.replace([key], signal.SIGTERM)
    release.charge_one_more("a rolling update")

    release.replace([("ads-node", 2), ("ads-worker", 1)], signal.SIGKILL)
    release.charge_one_more("the loss of a machine")

    release.upgrade("nodes.count=4")
    release.wait_until_ready()
    release.tagline("wait")
    release.replace([key for key in release.pods if key[0] == "ads-node"], signal.SIGKILL)
    release.charge_one_more("every node has changed its address at once")
    wait_for("every pod's present rack in the status", release.shows_present_racks)


def main() -> None:
    run("sh", "-ec", "ip link set lo up; ip link add br0 address 02:00:00:00:00:fe up type bridge; ip address add 192.0.2.254/24 dev br0")
    with tempfile.TemporaryDirectory() as folder:
        release = Release(Path(folder))
        try:
            follow_the_guide(release)
        except Exception:
            print(run("tail", "-n", 8, os.devnull, *Path(folder).glob("*.log")))
            raise
        finally:
            for pod in release.pods.values():
                pod.delete(signal.SIGKILL)


if __name__ == "__main__":
    main()
