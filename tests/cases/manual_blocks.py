"""Takes the blocks of code out of the manual's pages, so that a case runs what a reader would."""
import os
import pathlib
import re
import subprocess
from typing import Any

from harness import TAGLINE, no_scene


def block(page: str, containing: str, language: str = "sh") -> str:
    """The first block on the page that has this text."""
    blocks = re.findall(rf"```{language}\n(.*?)```", pathlib.Path(page).read_text(), re.DOTALL)
    return next((it for it in blocks if containing in it), None) or no_scene(f"{page} has no block with {containing!r}")


def shell(site: Any, script: str, **variables: Any) -> str:
    """Runs a script in which `tagline` is the program under test, and gives what it printed."""
    programs = site.folder / "programs"
    if not programs.exists():
        programs.mkdir()
        (programs / "tagline").symlink_to(TAGLINE)
    environment = site.env | {"PATH": f"{programs}:{os.environ['PATH']}", "TAGLINE_CLUSTER": site.address(1)} | variables
    done = subprocess.run(["bash", "-e", "-c", script], capture_output=True, text=True, env=environment, cwd=site.folder, timeout=90, check=False)
    if done.returncode:
        no_scene(f"{script[:80]!r}: {done.stderr.strip()}")
    return done.stdout
