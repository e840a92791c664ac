"""A drill's plan: which machines have which fault, and when. Every machine reads the same one, and does its own part.

A line is `SECOND LASTS FAULT [MACHINES]`, and the last is `SECOND end`. Seconds count from the start of the load.
Machines are numbers from 1, racks such as `rack-2`, or `all`, with commas between. README.md lists the faults.
"""

from dataclasses import dataclass

# For a fault of the network: the share of packets that is lost, whom the victim then misses, and who misses the victim.
NETWORK = {
    "loss": (2, "all", "all"),
    "loss-inward": (2, "all", None),
    "cut-off": (100, "servers", "servers"),
    "deafen": (100, "servers", None),
    "mute": (100, None, "servers"),
    "cut-from-clients": (100, "senders", "senders"),
    "unplug": (100, "all", "all"),
}
# The least and the most milliseconds that are added to each sync.
SYNC_MS = {"slow-disk": "10 50", "stalled-disk": "60000 60000"}
# The processes that a fault kills or freezes.
KILLS = {"kill": ["node", "worker"], "kill-workers": ["worker"]}
FREEZES = {"freeze": ["node", "worker"], "freeze-workers": ["worker"]}
STANDBYS = {"standbys": 1, "no-standbys": 0}
FAULTS = [*NETWORK, *SYNC_MS, *KILLS, *FREEZES, *STANDBYS, "restart", "other"]


@dataclass
class Step:
    second: int
    lasts: int
    fault: str
    machines: list[int]


@dataclass
class Plan:
    steps: list[Step]
    seconds: int

    def spans(self, warmup):
        """The stretches of time that are reported apart: each fault, and the time from its end to the next."""
        starts = [step.second for step in self.steps] + [self.seconds]
        spans = [{"name": "no fault", "from": warmup, "to": starts[0]}]
        for step, next_start in zip(self.steps, starts[1:]):
            name, end = " ".join([step.fault, *map(str, step.machines)]), step.second + step.lasts
            # A click that was due just before a fault may be caught by it.
            spans[-1]["to"] = min(spans[-1]["to"], step.second - 1)
            spans.append({"name": name, "from": step.second - 1, "to": end, "machines": step.machines})
            spans.append({"name": "afterwards", "from": end, "to": next_start})
        return [span for span in spans if span["from"] < span["to"]]


def rack_of(machine, racks):
    return f"rack-{(machine - 1) % racks + 1}"


def parse(text, servers, racks):
    """Raises ValueError for a line that makes no sense."""
    lines = [words for line in text.splitlines() if (words := line.partition("#")[0].split())]
    if not lines or lines[-1][1:] != ["end"]:
        raise ValueError("a plan's last line must be `SECOND end`")
    steps = []
    for words in lines[:-1]:
        if len(words) not in (3, 4) or words[2] not in FAULTS:
            raise ValueError(f"`{' '.join(words)}` is not `SECOND LASTS FAULT [MACHINES]`; the faults are {', '.join(FAULTS)}")
        names = set(words[3].split(",")) if words[3:] else set()
        machines = [number for number in range(1, servers + 1) if names & {"all", str(number), rack_of(number, racks)}]
        if names and not machines:
            raise ValueError(f"`{' '.join(words)}` names none of the {servers} machines")
        steps.append(Step(int(words[0]), int(words[1]), words[2], machines))
    return Plan(steps, int(lines[-1][0]))
