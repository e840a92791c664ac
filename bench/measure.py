#!/usr/bin/env python3
"""Runs one of `tagline bench`'s benchmarks, and prints its figures as one row.

    bench/measure.py LABEL billing --rate 500000
    bench/measure.py LABEL markers --seconds 600 --ahead

The program is $TAGLINE, or else this checkout's release build.
"""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TAGLINE = os.environ.get("TAGLINE", ROOT / "target/release/tagline")


def bytes_written():
    """By the whole machine, to all of its disks."""
    rows = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    return sum(512 * int(row[9]) for row in rows if re.fullmatch(r"(x?v|s)d[a-z]+|nvme\d+n\d+", row[2]))


def billing(report, written):
    """rate,p50,p99,worst_p99,cutoff_p99,window_lag,log_cores,job_cores,log_mb,job_mb,disk_bytes,verdict"""
    used = [report["resources"][group] for group in ("log", "workers")]
    return [
        report["rate"],
        *(f"{report[name]:.1f}" for name in ("p50_ms", "p99_ms", "worst_second_p99_ms")),
        f"{report['cutoffs']['p99_ms']:.1f}",
        round(report["window_lag_ms"]),
        *(f"{group['cores']:.2f}" for group in used),
        *(group["resident_bytes"] // 10**6 for group in used),
        round(written / report["rate"] / report["seconds"]),
        "held" if report["held"] else "right" if report["correct"] else "WRONG",
    ]


def markers(report, _written):
    """per_second,p50,p99,worst_p99,log_cores,log_mb,verdict: once for each order of reading"""
    return [figure for storm in report.values() for figure in marker_storm(storm)]


def marker_storm(report):
    return [
        round(report["per_second"]),
        *(f"{report[name]:.2f}" for name in ("p50_ms", "p99_ms")),
        f"{report['worst_second_p99_ms']:.1f}",
        f"{report['log_cores']:.2f}",
        " ".join(map(str, report["log_resident_mb"])),
        "WRONG" if report["wrong"] else "held" if report["held"] else "right",
    ]


def main(label, benchmark, *arguments):
    before = bytes_written()
    run = subprocess.run([TAGLINE, "bench", benchmark, "--json", *arguments], capture_output=True, text=True)
    if run.stdout:
        figures = {"billing": billing, "markers": markers}[benchmark](json.loads(run.stdout), bytes_written() - before)
    else:
        figures = ["FAILED " + run.stderr.strip()[-200:]]
    print(label, *figures, sep=",", flush=True)
    return run.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) > 2 else __doc__)
