"""The part of a machine that has a log node and a worker."""

import os
import signal
import subprocess
import time

from plan import FREEZES, KILLS, SYNC_MS, rack_of


class Server:
    def __init__(self, options):
        self.options, self.number = options, options.servers.index(options.me) + 1
        founders = (f"{number}={host}:{options.port}@{rack_of(number, options.racks)}" for number, host in enumerate(options.servers, 1))
        rack = rack_of(self.number, options.racks)
        self.commands = {
            "node": f"node --id {self.number} --dir {options.dir}/log --listen 0.0.0.0:{options.port} --insecure --create {','.join(founders)}",
            "worker": f"worker --name machine-{self.number} --rack {rack} --dir {options.dir}/cache-{self.number} --cluster {options.cluster} {options.worker}",
        }
        self.processes = {}

    def begin(self):
        self.start("node")
        self.start("worker")

    def start(self, name):
        environment = {**os.environ, "LD_PRELOAD": str(self.options.programs / "slow_sync.so"), "SLOW_SYNC_DIR": str(self.options.dir)}
        command = [self.options.programs / "tagline", *self.commands[name].split()]
        with (self.options.out / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def set_fault(self, step, is_on):
        if self.number not in step.machines:
            return
        for name in KILLS.get(step.fault, []):
            self.kill(name) if is_on else self.start(name)
        for name in FREEZES.get(step.fault, []):
            self.processes[name].send_signal(signal.SIGSTOP if is_on else signal.SIGCONT)
        if step.fault in SYNC_MS:
            orders = self.options.dir / str(self.processes["node"].pid)
            orders.write_text(SYNC_MS[step.fault]) if is_on else orders.unlink()
        if step.fault == "restart" and is_on:
            self.restart_in_turn(step)

    def restart_in_turn(self, step):
        """Each process has an equal share of the step's time. All nodes go first, and then all workers."""
        turn_seconds = step.lasts / len(step.machines) / 2
        for round_number, name in enumerate(self.commands):
            turn = round_number * len(step.machines) + step.machines.index(self.number)
            time.sleep(max(0, self.options.start + step.second + turn * turn_seconds - time.time()))
            began = time.time()
            self.processes[name].terminate()
            self.processes[name].wait()
            print(f"the {name} took {time.time() - began:.1f} s to stop, of a turn of {turn_seconds:.1f} s", flush=True)
            self.start(name)

    def kill(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def finish(self):
        """Serves until it is told to stop, since only the judge knows when all answers have come."""
        signal.pause()

    def stop(self):
        for name in self.processes:
            self.kill(name)
