"""What the cases about several versions of a Rust job share: a program that has its own `main`, and a cluster whose time passes quickly."""
import hashlib
import json
import shutil
import subprocess
import sys
import urllib.error
import urllib.request
from typing import Any

from harness import CLIENTS, Producer, no_scene, now_ms
from late_input import FastSite
from own_jobs import ROOT, JobSite

IS_CONTROL = sys.argv[1:] == ["control"]


def build_program(name: str, source: str) -> Any:
    """As `own_jobs.build`, for a source that lists its definitions itself."""
    cache = CLIENTS / f"jobs-{hashlib.sha256(bytes(ROOT)).hexdigest()[:12]}"
    crate = cache / name
    (crate / "src").mkdir(parents=True, exist_ok=True)
    manifest = (f'[package]\nname = "{name}"\nedition = "2024"\n[workspace]\n[profile.release]\nopt-level = 1\n[dependencies]\n'
                f'tagline-stream = {{ path = "{ROOT}/crates/stream" }}\nserde = {{ version = "1", features = ["derive"] }}\n')
    for path, text in (crate / "src" / "main.rs", source), (crate / "Cargo.toml", manifest):
        if not path.exists() or path.read_text() != text:
            path.write_text(text)
    shutil.copy(ROOT / "Cargo.lock", crate)
    done = subprocess.run(["cargo", "build", "--release", "--quiet", "--target-dir", cache / "target"], cwd=crate, capture_output=True, text=True, check=False)
    if done.returncode:
        no_scene(f"{name} does not build: {done.stderr[-3000:]}")
    return cache / "target" / "release" / name


class VersionsSite(JobSite):
    def now_ms(self) -> int:
        return now_ms()

    def put(self, stream: str, values: Any, partition: int | None = None) -> None:
        """Sends values with the cluster's own time as their timestamp."""
        errors = []
        self.producer = getattr(self, "producer", None) or Producer({"bootstrap.servers": self.addresses, "enable.idempotence": True, "log_level": 0})
        for value in values:
            self.producer.produce(stream, json.dumps(value), timestamp=self.now_ms(), on_delivery=lambda error, _: errors.append(error),
                                  **({} if partition is None else {"partition": partition}))
        if self.producer.flush(30) or any(errors):
            no_scene(f"{stream} did not take its records")

    def get(self, path: str) -> tuple[int, str]:
        """The status and the body of a lookup."""
        try:
            with urllib.request.urlopen(f"http://{self.address(1)}/api/jobs/{path}", timeout=15) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()


class FastVersionsSite(FastSite, VersionsSite):
    pass
