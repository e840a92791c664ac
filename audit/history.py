"""What clients sent and got back. The judges see nothing else. Times are seconds since the epoch."""

import pickle
from collections import defaultdict
from dataclasses import dataclass, field

EVENTS = ("bids", "impressions", "clicks")
INPUTS = EVENTS + ("budgets",)
OUTPUTS = ("charges", "cutoffs", "spend", "unbilled", "rejects")


@dataclass(slots=True)
class Send:
    """One record given to a producer. Its place in `History.sends` travels in a header."""

    producer: int
    stream: str
    partition: int
    key: bytes | None
    value: bytes | None
    sent: float
    outcome: str = "unknown"  # or "ok", or "failed": certainly not stored
    offset: int | None = None
    answered: float | None = None
    error: str | None = None


@dataclass(slots=True)
class Row:
    """One record, as a consumer got it."""

    offset: int
    key: bytes | None
    value: bytes | None
    send: int | None
    read: float


@dataclass(slots=True)
class Batch:
    """How a producer had numbered the records from `offset` on."""

    offset: int
    count: int
    producer_id: int
    epoch: int
    sequence: int

    @property
    def is_merged(self):
        """Every producer here is idempotent, so a batch without one is the broker's merger of several."""
        return self.producer_id == -1


@dataclass
class History:
    widths: dict  # stream: its number of partitions
    attribution_ms: int
    lateness_ms: int
    clock_error_ms: int  # how far the log's clock may be from ours
    grace_ms: int = 3_600_000
    skew_ms: int = 5000
    partitioner: str = "murmur2"
    is_grace_auto: bool = False  # `grace_ms` is then the hour that is promised
    held_from: float = float("inf")  # unmatched clicks that were logged after this may still be held when the run ends
    sends: list = field(default_factory=list)
    early: list = field(default_factory=list)  # the same, to outputs, around the job's start
    job_started: float = float("inf")
    live: dict = field(default_factory=lambda: defaultdict(list))  # (stream, partition): rows as first read
    final: dict = field(default_factory=lambda: defaultdict(list))  # the same, read again at the end
    through_restore: list = field(default_factory=list)  # the same, for each consumer that ran through a restore
    gaps: dict = field(default_factory=dict)  # (stream, partition): the range of offsets that a restore skipped
    batches: dict = field(default_factory=dict)  # (input, partition): its batches, at the end
    ends: list = field(default_factory=list)  # (when it was asked, (stream, partition), first offset, end)
    exchanges: dict = field(default_factory=dict)  # stream: what each node said of its bounds, on the wire
    lives: list = field(default_factory=list)  # of a topic that is made and deleted: (what was acknowledged, what was read)
    changes: list = field(default_factory=list)  # the planned ones that were made
    appends: list = field(default_factory=list)  # to the raw log: the position of each, or None if unknown
    tag_readings: list = field(default_factory=list)  # of (position, append); the last two are of both tags, at the end
    commits: list = field(default_factory=list)  # of a group: (offset, whether it was saved, the offset fetched afterwards)
    accounts: list = field(default_factory=list)  # (advertiser, seq, total), as `job state` showed them
    outages: list = field(default_factory=list)  # (from, to, why): no shard could rightly save anything
    met: dict = field(default_factory=dict)  # mechanism: how much of it was seen at work
    troubles: list = field(default_factory=list)  # (promise, what): hangs, crashes and clients' fatal errors

    def blank(self):
        """An empty history of the same job."""
        return History(self.widths, self.attribution_ms, self.lateness_ms, self.clock_error_ms, self.grace_ms, self.skew_ms, self.partitioner, self.is_grace_auto)

    def inputs(self):
        """The job's inputs. It has adjustments if there is a stream of that name."""
        return INPUTS + ("adjustments",) * ("adjustments" in self.widths)

    def places(self, *streams):
        """Every (stream, partition) of these."""
        return [(stream, p) for stream in streams for p in range(self.widths[stream])]

    def dense(self, place, offset):
        """An offset as it would be without the gap that a restore has left. All offsets are recorded so."""
        gap = self.gaps.get(place, range(0))
        return offset - len(gap) if offset is not None and offset >= gap.stop else offset

    def rows(self, stream):
        """Every (partition, row) that the job wrote to an output, as first read."""
        return [(p, row) for p in range(self.widths[stream]) for row in self.live[stream, p] if row.send is None]

    def save(self, path):
        parts = vars(self) | {"live": dict(self.live), "final": dict(self.final)}
        path.write_bytes(pickle.dumps(parts))

    @staticmethod
    def load(path):
        history = History(**pickle.loads(path.read_bytes()))
        history.live, history.final = defaultdict(list, history.live), defaultdict(list, history.final)
        return history
