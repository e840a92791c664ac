"""Earlier releases of Tagline, and programs with jobs of one's own that are built against them or against the checkout."""
import contextlib
import fcntl
import hashlib
import os
import pathlib
import shutil
import subprocess
from collections.abc import Iterator
from typing import Any

import harness
from harness import CLIENTS, TAGLINE, Site, eventually, no_scene

ROOT = pathlib.Path.cwd()
THIS_BUILD = TAGLINE
RELEASES = {22: "b7234926", 21: "746943f5", 20: "41a63c04", 18: "be6f487", 15: "76aff74", 14: "1cbf7d5"}
BUILDS = pathlib.Path(os.environ.get("RELEASE_BUILDS") or CLIENTS / "releases")


@contextlib.contextmanager
def alone(name: str) -> Iterator[None]:
    """Keeps other cases from making the same thing at the same time."""
    BUILDS.mkdir(parents=True, exist_ok=True)
    with open(BUILDS / f"{name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def sources(commit: str) -> pathlib.Path:
    tree = BUILDS / commit
    with alone(f"sources-{commit}"):
        if not (tree / "Cargo.toml").exists():
            tree.mkdir(exist_ok=True)
            if subprocess.run(f"git archive {commit} | tar x -C {tree}", shell=True, check=False).returncode:
                no_scene(f"the checkout lacks {commit}")
    return tree


def released(format: int) -> str:
    """The `tagline` of the release with this format. It is optimised only lightly, which saves most of the build's time."""
    commit = RELEASES[format]
    program = pathlib.Path.home() / ".cache" / f"tagline-{commit}" / "tagline"
    with alone(commit):
        if not program.exists():
            tree = sources(commit)
            profile = [f"--config=profile.release.{it}" for it in ("opt-level=1", 'lto="off"', "debug=false")]
            line = ["cargo", "build", "-q", "--release", "--bin", "tagline", "--target-dir", "target", *profile]
            if subprocess.run(line, cwd=tree, check=False).returncode:
                no_scene(f"{commit} cannot be built")
            program.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(tree / "target/release/tagline", program)
            shutil.rmtree(tree / "target")
    return str(program)


def build_with(format: Any, name: Any, source: Any, *jobs: Any) -> Any:
    """A program with these jobs, built with the release of this format. With None it is built with the checkout, and beside it
    lies NAME-migrate, which is the program that docs/upgrading.md describes."""
    tree = sources(RELEASES[format]) if format else ROOT
    cache = BUILDS / f"jobs-{format or hashlib.sha256(bytes(ROOT)).hexdigest()[:12]}"
    crate = cache / name
    (crate / "src" / "bin").mkdir(parents=True, exist_ok=True)
    definitions = ", ".join(f'tagline_stream::Definition::new("{job}", {job})' for job in jobs)
    mains = {"src/main.rs": "tagline_stream"} | ({} if format else {f"src/bin/{name}-migrate.rs": "tagline_migrate"})
    files = {path: f"{source}\nfn main() -> std::process::ExitCode {{ {library}::main(&[{definitions}]) }}\n" for path, library in mains.items()}
    files["Cargo.toml"] = (f'[package]\nname = "{name}"\nedition = "2024"\n[workspace]\n[profile.release]\nopt-level = 1\n[dependencies]\n'
                           'serde = { version = "1", features = ["derive"] }\n'
                           + "".join(f'tagline-{it} = {{ path = "{tree}/crates/{it}" }}\n' for it in ["stream", "migrate"][:len(mains)]))
    for path, text in files.items():
        if not (crate / path).exists() or (crate / path).read_text() != text:
            (crate / path).write_text(text)
    if not (crate / "Cargo.lock").exists():
        shutil.copy(tree / "Cargo.lock", crate)
    done = subprocess.run(["cargo", "build", "-j", "6", "--release", "--quiet", "--target-dir", cache / "target"], cwd=crate, capture_output=True,
                          text=True, check=False)
    if done.returncode:
        no_scene(f"{name} does not build: {done.stderr[-4000:]}")
    return str(cache / "target" / "release" / name)


class OldSite(Site):
    """A cluster that begins with an earlier release."""

    def __init__(self, format: Any, **shape: Any) -> None:
        super().__init__(**shape)
        # No earlier release has `init`.
        self.format, self.is_created = format, True
        harness.TAGLINE = released(format)

    def hire(self, program: Any, name: Any, *flags: Any) -> None:
        with open(self.folder / f"{name}.log", "a") as log:
            line = [program, "worker", "--name", name, "--cluster", self.addresses, "--threads", 1, *flags]
            self.processes[name] = subprocess.Popen(list(map(str, line)), stdout=log, stderr=log, env=self.env)

    def ask(self, program: Any, *args: Any) -> Any:
        done = subprocess.run([program, *map(str, args), "--cluster", self.addresses], capture_output=True, text=True, timeout=150, check=False)
        return done.returncode == 0, " ".join((done.stderr if done.returncode else done.stdout).split())

    def migrate(self, program: Any = None) -> Any:
        """Converts the stopped nodes' folders, and puts the new ones in their place. Gives whether that succeeded, and what was said."""
        command = [f"{program}-migrate"] if program else [THIS_BUILD, "migrate"]
        target = self.folder / "migrated"
        done = subprocess.run([*command, *map(self.disk, self.nodes), "--to", target], capture_output=True, text=True, env=self.env, check=False)
        if done.returncode == 0:
            for node in self.nodes:
                self.disk(node).rename(self.disk(node, "old"))
                if (target / f"node-{node}").exists():
                    (target / f"node-{node}").rename(self.disk(node))
        return done.returncode == 0, " ".join((done.stderr if done.returncode else done.stdout).split())

    def switch(self, program: Any = None) -> Any:
        """Makes the stopped cluster one of this build, as docs/upgrading.md says."""
        harness.TAGLINE = THIS_BUILD
        return (True, "") if self.format >= 18 else self.migrate(program)

    def upgrade(self) -> None:
        """Stops every process, starts the nodes and the worker w1 with this build, and finishes the upgrade."""
        self.stop(*self.processes)
        self.switch()
        self.boot("w1")
        eventually(lambda: self.attempt("upgrade", "finish")[0], 20) or self.must("upgrade", "finish")
