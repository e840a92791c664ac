"""The part of a machine that sends load. The first of them also starts the job, judges it and reports."""

import json
import math
import subprocess
import threading
import time

import clocks
from plan import STANDBYS

STATUS_SECONDS = 2


class Sender:
    def __init__(self, options, plan):
        self.options, self.plan, self.share = options, plan, options.senders.index(options.me)
        self.fleet, self.status = None, None

    def tagline(self, line):
        command = [self.options.programs / "tagline", *line.split(), "--cluster", self.options.cluster]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def begin(self):
        options = self.options
        load = f"--brokers {options.cluster} --start {options.start * 1000} --seconds {self.plan.seconds} --warmup {options.warmup}"
        load += f" --share {self.share}/{len(options.senders)}" + ("" if options.default_clients else " --quick-failover")
        if self.share > 0:
            following = (options.senders[0], options.port), options.out / "clock.log", options.set_clocks
            threading.Thread(target=clocks.follow, args=following, daemon=True).start()
        else:
            threading.Thread(target=clocks.tell_time, args=(options.port,), daemon=True).start()
            self.start_job()
            (options.dir / "spans.jsonl").write_text("\n".join(map(json.dumps, self.plan.spans(options.warmup))))
            threading.Thread(target=self.watch_placement, daemon=True).start()
            load += f" --waits {options.dir}/waits"
        self.fleet = subprocess.Popen([options.programs / "fleet", *load.split(), *options.load], stdout=subprocess.PIPE, text=True)

    def start_job(self):
        self.tagline("wait --timeout 60s")
        while sum(process["up"] for process in json.loads(self.tagline("status --json"))["nodes"]) < 2 * len(self.options.servers):
            time.sleep(0.5)
        self.tagline(f"job start billing {self.options.job}")
        self.tagline("wait --timeout 60s")

    def watch_placement(self):
        with (self.options.dir / "placements.jsonl").open("w", buffering=1) as placements, (self.options.out / "status.log").open("w", buffering=1) as log:
            while True:
                try:
                    self.status = json.loads(self.tagline("status --json"))
                except subprocess.CalledProcessError:
                    continue
                finally:
                    second = math.floor(time.time() - self.options.start)
                    time.sleep(STATUS_SECONDS)
                if self.status["tasks"]:
                    print(json.dumps({"second": second, **placement(self.status)}), file=placements)
                    print(second, brief(self.status), file=log)

    def set_fault(self, step, is_on):
        if self.share == 0 and is_on and step.fault in STANDBYS:
            self.tagline(f"job start billing --standbys {STANDBYS[step.fault]}")

    def finish(self):
        verdict = self.fleet.communicate()[0]
        if self.share == 0:
            subprocess.run([self.options.programs / "fleet", "drill", self.options.dir])
            print("at the end, each machine's tasks/millicores/MiB:", weights(self.status))
        print(verdict, end="")
        return self.fleet.returncode

    def stop(self):
        if self.fleet:
            self.fleet.kill()


def worker_machines(status):
    """A worker's folder ends with its machine's number. A node's id is that number."""
    workers = (process for process in status["nodes"] if process["role"] == "worker")
    return {worker["id"]: int(worker["dir"].rpartition("-")[2]) for worker in workers}


def placement(status):
    machines, leaders = worker_machines(status), {shard["id"]: shard["leader"] for shard in status["shards"]}

    def partitions(stage):
        tasks = (task for task in status["tasks"] if task["name"].startswith(stage))
        places = {number: {"leader": leaders[task["shard"]], "task": machines.get(task["worker"])} for task in tasks for number in task["partitions"]}
        return [places[number] for number in sorted(places)]

    return {"clicks": partitions("join"), "charges": partitions("ledger")}


def weights(status):
    machines, sums = worker_machines(status), {}
    for task in status["tasks"]:
        tasks, millicores, size = sums.get(machine := machines.get(task["worker"], 0), (0, 0, 0))
        sums[machine] = tasks + 1, millicores + (task["millicores"] or 0), size + task["memory_bytes"]
    return " ".join(f"{machine}:{tasks}/{millicores}/{size >> 20}" for machine, (tasks, millicores, size) in sorted(sums.items()))


def brief(status):
    shards = " ".join(f"{shard['leader']}@{shard['term']}x{len(shard['in_sync'])}" for shard in status["shards"])
    standbys = sum(len(task["standbys_ready"]) for task in status["tasks"])
    return f"leader@term x in sync: {shards}; {standbys} standbys ready; {weights(status)}; {' '.join(status['warnings'])}"
