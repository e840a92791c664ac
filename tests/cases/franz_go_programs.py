"""Builds a Go program that uses franz-go."""
import pathlib
import shutil
import subprocess

from harness import Site


def build(site: Site, source: str) -> pathlib.Path:
    for name in "go.mod", "go.sum":
        shutil.copy(pathlib.Path(__file__).parent / "silent_rack_clients" / name, site.folder)
    (site.folder / "main.go").write_text(source)
    subprocess.run(["go", "build", "-o", "program", "."], cwd=site.folder, check=True)
    return site.folder / "program"
