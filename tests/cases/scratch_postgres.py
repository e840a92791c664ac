"""A Postgres server in a Site's folder, on one of that Site's ports."""
import os
import pathlib
import shutil
import subprocess
from typing import Any

from harness import no_scene


class ScratchPostgres:
    def __init__(self, site: Any) -> None:
        found = sorted(pathlib.Path("/usr/lib/postgresql").glob("*/bin/initdb")) or no_scene("Postgres is not installed")
        self.programs, self.folder, self.port = found[-1].parent, site.folder / "postgres", site.port + 19
        self.user = "postgres" if os.geteuid() == 0 else None
        self.url = f"postgres://sink@127.0.0.1:{self.port}/postgres?sslmode=disable"
        site.folder.chmod(0o711)
        self.folder.mkdir()
        if self.user:
            shutil.chown(self.folder, self.user)

    def __enter__(self) -> Any:
        self.run("initdb", "-D", "data", "-U", "sink", "-A", "trust", "--no-sync")
        self.run("pg_ctl", "start", "-D", "data", "-l", "log", "-o", f"-p {self.port} -h 127.0.0.1 -k ''")
        return self

    def __exit__(self, *_: object) -> None:
        self.run("pg_ctl", "stop", "-D", "data", "-m", "immediate")

    def run(self, program: Any, *args: Any) -> Any:
        done = subprocess.run([self.programs / program, *args], cwd=self.folder, user=self.user, capture_output=True, text=True, check=False)
        if done.returncode:
            no_scene(f"{program}: {done.stderr.strip()}")
        return done.stdout.strip()

    def sql(self, statements: str) -> Any:
        """The lines of the result."""
        return self.run("psql", "-AtqX", "-v", "ON_ERROR_STOP=1", "-c", statements, self.url).splitlines()
