"""The commands, spelled as outside scripts spell them. TAGLINE names the program."""

import json
import os
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from .cluster import Cluster, LocalCluster, free_ports, running, wait_for

PROGRAM = os.environ.get("TAGLINE", "target/release/tagline")
FIELDS = {
    "nodes": {"id", "role", "pid", "address", "rack", "dir", "up"},
    "shards": {"id", "leader", "replicas"},
    "tasks": {"job", "name", "worker", "instance", "lag"},
}


class Commands(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-")))

    def up(self, *options, name="cluster", nodes=3):
        cluster = LocalCluster(PROGRAM, self.folder / name, ["--shards", "2", "--workers", "2", "--racks", "2", *options], nodes)
        self.addCleanup(cluster.stop, signal.SIGKILL)
        return cluster

    def assert_refused(self, *words):
        answer = subprocess.run([PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=60)
        self.assertGreater(answer.returncode, 0, words)
        self.assertTrue(answer.stderr.strip())
        self.assertNotIn("panicked", answer.stderr)

    def test_status_shows_the_processes_and_exactly_the_tasks_asked_for(self):
        cluster = self.up()
        for partitions, tasks in [(4, 2), (4, 3), (4, 8), (4, 40)]:
            started = cluster.command("job", "start", "billing", "--partitions", partitions, "--tasks", tasks, "--standbys", 1,
                                      "--param", "attribution=10m", "--param", "lateness=5s", "--reprocess")
            self.assertEqual(started.returncode, 0, started.stderr)
            environment = os.environ | {"TAGLINE_CLUSTER": f"127.0.0.1:{cluster.port}"}
            status = json.loads(subprocess.check_output([PROGRAM, "status", "--json"], env=environment))
            for part, fields in FIELDS.items():
                self.assertTrue(status[part] and all(fields <= set(item) for item in status[part]), part)
            self.assertEqual(len(status["tasks"]), tasks)
            self.assertEqual({node["pid"] for node in status["nodes"]}, set(cluster.children().values()))
            self.assertEqual(sorted(node["role"] for node in status["nodes"]), ["log"] * 3 + ["worker"] * 2)
            for words in (["list"], ["show", "billing"], ["stop", "billing"], ["remove", "billing"]):
                self.assertEqual(cluster.command("job", *words).returncode, 0, words)

    def test_a_job_that_cannot_work_is_refused(self):
        cluster = self.up(nodes=1)
        start = ["job", "start", "--cluster", cluster.address]
        self.assert_refused(*start, "biling")
        for options in ("--param nope=1", "--param lateness=soon", "--param lateness=-1s", "--tasks 0", "--partitions 0"):
            self.assert_refused(*start, "billing", *options.split())
        for stream, partitions in (("clicks", 2), ("impressions", 3)):
            self.assertEqual(cluster.command("stream", "create", stream, "--partitions", partitions).returncode, 0)
        self.assert_refused(*start, "billing")

    def test_outputs_cannot_be_written_nor_a_running_jobs_streams_changed(self):
        cluster = self.up(nodes=1)
        self.assertEqual(cluster.command("job", "start", "billing").returncode, 0)
        for words in ("write charges {}", "delete clicks", "delete charges", "alter clicks --partitions 64"):
            self.assert_refused("stream", *words.split(), "--cluster", cluster.address)

    def test_no_process_outlives_up_and_the_log_does(self):
        cluster, endings = self.up(), (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL)
        for how in endings:
            self.assertEqual(cluster.command("log", "append", "--tag", "a,b", how.name).returncode, 0)
            cluster.signal(["worker-1", "node-2"], signal.SIGSTOP)
            cluster.stop(how)
            cluster.start()
        lines = cluster.command("log", "read", "--tag", "b").stdout.splitlines()
        self.assertEqual([line.split()[-1] for line in lines], [how.name for how in endings])

    def test_with_no_restart_the_dead_stay_dead_and_status_says_so(self):
        cluster = self.up("--no-restart")
        cluster.signal(["node-1", "worker-1"], signal.SIGKILL)
        survivor = Cluster(PROGRAM, f"127.0.0.1:{cluster.port + 1}")
        wait_for("status to agree", lambda: all(node["up"] == running(node["pid"]) for node in survivor.status()["nodes"]))
        self.assertEqual(survivor.command("job", "start", "billing").returncode, 0)
        self.assertEqual(len(cluster.children()), 3)

    def test_a_folder_in_use_or_of_another_node_or_cluster_is_refused(self):
        cluster = self.up(nodes=1)
        node = ["node", "--dir", cluster.folder / "node-1", "--listen", f"127.0.0.1:{free_ports()}"]
        name = cluster.status()["cluster"]
        self.assert_refused("up", "--dir", cluster.folder, "--port", free_ports())
        self.assert_refused("up", "--dir", self.folder / "other", "--port", cluster.port)
        self.assert_refused(*node, "--id", 1, "--name", name)
        cluster.stop()
        self.assert_refused(*node, "--id", 2, "--name", name)
        self.assert_refused(*node, "--id", 1, "--name", "another")
        self.assert_refused("up", "--dir", cluster.folder / "cluster.json", "--port", cluster.port)
        cluster.start()
