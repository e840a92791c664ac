"""Taking backups of a Site, and restoring them to one."""
import json
import shutil
import subprocess
from typing import Any

from harness import TAGLINE


def tool(site: Any, *args: Any, seconds: float = 120) -> Any:
    """Runs a command that needs no cluster. Gives whether it succeeded, and what it said."""
    done = subprocess.run([TAGLINE, *map(str, args)], capture_output=True, text=True, env=site.env, timeout=seconds, check=False)
    return done.returncode == 0, (done.stderr if done.returncode else done.stdout).strip()


def start_backup(site: Any, *flags: Any, folder: str = "backups") -> Any:
    """The running command."""
    command = [TAGLINE, "backup", "--to", site.folder / folder, "--json", "--cluster", site.addresses, *map(str, flags)]
    site.processes[f"backup to {folder}"] = running = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=site.env)
    return running


def restore(site: Any, *sources: Any, flags: Any = ()) -> Any:
    """Gives the stopped nodes of `site` the folders of a restored cluster. Gives whether that succeeded, and the report or the error."""
    founders, target = ",".join(f"{node}={site.address(node)}" for node in site.nodes), site.folder / "restored"
    shutil.rmtree(target, ignore_errors=True)
    succeeded, said = tool(site, "restore", "--from", *sources, "--dir", target, "--create", founders, "--json", *flags)
    if not succeeded:
        return False, said
    for node in site.nodes:
        shutil.rmtree(site.disk(node), ignore_errors=True)
        (target / f"node-{node}").rename(site.disk(node))
    site.is_created = True
    return True, json.loads(said)
