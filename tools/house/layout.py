"""The layout to be reached: the order of the crates, the new modules, and `table.txt`."""

from functools import cache
from pathlib import Path

from rust import Name, Workspace, module_of

# A crate imports only those after it. The list is CI's, which goes on checking it.
CHECK = Path(__file__).with_name("check-imports")
ORDER = CHECK.read_text().split("order=(")[1].split(")")[0].split()

# For each new crate: the one that it is cut from, and what it is.
CRATES = {
    "store": ("log", "One Tagline node's disk: its write-ahead log, value log and tables"),
    "node": ("log", "Replication of the log's shards with Raft, without sockets or threads"),
    "server": ("log", "The sockets and threads around a log node"),
    "metadata": ("control", "Tagline's catalog, the rules for editing it, and the controller's clients"),
    "controller": ("control", "The decisions on placement, failover and retention"),
    "state": ("stream", "A task's stores, their changelog, and how stored values are encoded"),
    "dataflow": ("stream", "Defining, planning and running a job, without sockets"),
    "worker": ("stream", "Scheduling, restoring and feeding a job's tasks"),
}

# The first comment of each folder that has no file to become its mod.rs.
FOLDERS = {
    "node/backup": "Reading a stopped node's data directory for a backup, and filling an empty one from a backup.",
    "node/peer": "What nodes send each other, and how a node knows which process a peer is.",
    "node/replica/write": "The way of a write: from a proposal, through Raft's log, to its commit.",
    "node/replica/read": "Serving subscriptions and reads.",
    "node/replica/leadership": "Elections, changes of membership, and which replica leads.",
    "node/replica/rejoin": "What a replica that has restarted, or lost its disk, must learn before it counts again.",
    "node/replica/repair": "Finding what a replica lacks or has wrong, and fetching it from the others.",
    "node/replica/disk_full": "What a replica admits, and what it trims, while disks are full.",
    "node/replica/clock": "How a replica reads and measures time.",
    "state/schema": "The shapes of stored types, and how values of one shape become values of another.",
    "dataflow/operators": "Windows, sessions, joins and scans.",
    "worker/process": "What a worker has once for its whole process: its options, memory budget and HTTP server.",
    "kafka/compat": "Whatever depends on which library a client uses.",
    "sim/scenarios": "Runs that each put a cluster through one particular kind of trouble.",
    "sim/clients": "Simulated clients of the log.",
}


def rank(name: Name) -> int:
    """A crate's place in the order. Tests and examples are above all."""
    return ORDER.index(name[0].removeprefix("tagline_")) if name[0].startswith("tagline_") else -1


def in_full(short: str) -> str:
    crate, _, rest = short.partition("/")
    folder = "" if rest.startswith(("tests/", "examples/")) else "src/"
    return f"crates/{crate}/{folder}{rest}{'' if short.endswith('/') else '.rs'}"


class Layout:
    """Where the table sends each file, module and type of a workspace."""

    def __init__(self, workspace: Workspace) -> None:
        self.workspace = workspace
        self.paths: dict[str, str] = {}
        self.types: dict[Name, str] = {}
        for row in Path(__file__).with_name("table.txt").read_text().splitlines():
            if row and not row.startswith("#"):
                self.add(*row.split())
        self.name = cache(self.find_name)
        self.parents = {module_of(self.by_table(file))[:-1] for file in workspace.texts}

    def add(self, short: str, *cells: str) -> None:
        old = in_full(short)
        if not Path(old).exists():
            print(f"skipped, since it is gone: {short}")
            return
        for name, _, new in (cell.partition("=") for cell in cells):
            if not new:
                self.paths[old] = in_full(name)
            elif found := self.workspace.look_up(module_of(Path(old)), name):
                self.types[found] = new
            else:
                print(f"skipped, since it is gone: {name} in {short}")

    def by_table(self, file: Path) -> Path:
        old = max((it for it in self.paths if f"{file}/".startswith(it)), key=len, default=None)
        return Path(self.paths[old] + str(file)[len(old) :]) if old else file

    def file(self, old: Path) -> Path:
        new = self.by_table(old)
        gains_children = old in self.workspace.texts and module_of(new) in self.parents
        if gains_children and new.stem not in ("mod", "lib", "main") and not old.with_suffix("").is_dir():
            return new.with_suffix("") / "mod.rs"
        return new.with_name("lib.rs") if new.parts[2:] == ("src", "mod.rs") else new

    def find_name(self, old: Name) -> Name:
        if module := self.workspace.modules.get(old):
            return module_of(self.by_table(module.file)) + old[len(module_of(module.file)) :]
        return (*self.name(old[:-1]), self.types.get(old, old[-1]))
