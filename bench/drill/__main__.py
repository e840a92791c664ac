"""One machine's part in a drill: the billing job on several machines, under bench/fleet's load, with faults by a plan.

Run it on every machine, with the same options but for --me. Options that are not listed here go to the load. See README.md.
"""

import argparse
import signal
import sys
import threading
import time
from pathlib import Path

import network
import vitals
from plan import NETWORK, parse
from sender import Sender
from server import Server


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 bench/drill", description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False)
    add = parser.add_argument
    add("plan", type=Path)
    add("--servers", required=True, type=lambda text: text.split(","), metavar="HOSTS", help="each gets a log node and a worker")
    add("--senders", required=True, type=lambda text: text.split(","), metavar="HOSTS", help="the first also judges")
    add("--me", required=True, metavar="HOST", help="which of those this machine is")
    add("--start", required=True, type=int, help="when the load starts, in seconds since the epoch; leave a minute")
    add("--programs", required=True, type=Path, help="the folder that bench/drill/build has filled")
    add("--dir", required=True, type=Path, help="a new folder for data")
    add("--out", required=True, type=Path, help="a folder for logs")
    add("--racks", type=int, default=8, help="machines are dealt to them in turn (default: %(default)s)")
    add("--port", type=int, default=9092, help="(default: %(default)s)")
    add("--job", default="--tasks 400 --partitions 200", metavar="'OPTIONS'", help="for `tagline job start` (default: %(default)s)")
    add("--worker", default="", metavar="'OPTIONS'", help="more for `tagline worker`")
    add("--warmup", type=int, default=10, help="(default: %(default)s)")
    add("--set-clocks", action="store_true", help="keep setting each sender's clock to the judge's; for machines without NTP")
    add("--default-clients", action="store_true", help="leave out the settings that docs/kafka.md advises")
    options, load = parser.parse_known_args()
    options.load, options.cluster = load, ",".join(f"{host}:{options.port}" for host in options.servers)
    if options.me not in options.servers + options.senders:
        parser.error("--me must be one of --servers or --senders")
    try:
        return options, parse(options.plan.read_text(), len(options.servers), options.racks)
    except (OSError, ValueError) as error:
        parser.error(str(error))


def follow(plan, options, machine):
    edges = [(step.second + (0 if is_on else step.lasts), is_on, step) for step in plan.steps for is_on in (True, False)]
    for second, is_on, step in sorted(edges, key=lambda edge: edge[:2]):
        time.sleep(max(0, options.start + second - time.time()))
        if step.fault in NETWORK:
            network.set_fault(step, options, is_on)
        else:
            machine.set_fault(step, is_on)


def main():
    options, plan = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    options.dir.mkdir(parents=True)
    options.out.mkdir(parents=True, exist_ok=True)
    threading.Thread(target=vitals.record, args=(options.out / "vitals.log", options.start), daemon=True).start()
    machine = Server(options) if options.me in options.servers else Sender(options, plan)
    try:
        machine.begin()
        follow(plan, options, machine)
        return machine.finish()
    finally:
        machine.stop()
        for step in plan.steps:
            if step.fault in NETWORK and step.second <= time.time() - options.start <= step.second + step.lasts:
                network.set_fault(step, options, False)


sys.exit(main())
