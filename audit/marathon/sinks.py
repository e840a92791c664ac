"""The marathon's Postgres, its sinks, and what their operator does after a restore."""

import re
import sys
from pathlib import Path

from ..cluster import Cluster, wait_for
from .schemas import Fields

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / "tests" / folder) for folder in ("harness", "postgres")]
from servers import Postgres

CHARGE = "click_id text, impression_id text, adjustment_id text, advertiser text, amount bigint, seq bigint, total bigint, ts bigint"
# Each stream's table, and its key. `charges` has no unique index, so that Postgres accepts a row that comes twice.
TABLES = {
    "charges": (f"{CHARGE}, _partition int, _offset bigint", None),
    "prices": ("item text PRIMARY KEY, shelf bigint, cents bigint, note text", "item"),
    "totals": ("advertiser text PRIMARY KEY, clicks bigint, amount bigint", "advertiser"),
}
REWIND = "20s"  # Nothing younger is compacted, so the default of five minutes would leave little to check.


class Sinks:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.postgres = Postgres("synchronous_commit=off\nwal_writer_delay=2s")  # So a crash loses its last commits.
        for table, (columns, _) in TABLES.items():
            self.postgres.sql(f"CREATE TABLE {table} ({columns})")

    def create(self, table: str, tasks: int) -> None:
        key = ["--key", TABLES[table][1]] if TABLES[table][1] else []
        self._cluster.insist("sink", "create", f"copy-{table}", "--stream", table, "--table", table, "--postgres", self.postgres.url(),
                             "--tasks", tasks, "--rewind", REWIND, *key)

    def rows(self, table: str) -> list[Fields]:
        """Columns that are null or empty are left out."""
        return [{name: value for name, value in row.items() if value not in (None, "")} for (row,) in self.postgres.sql(f"SELECT to_json(it) FROM {table} it")]

    def follow_restore(self) -> None:
        """Does as docs/sinks.md says, once every task has stopped."""

        def statements(table: str) -> list[str]:
            errors = [task["error"] or "" for task in self._cluster.status()["tasks"] if task["job"] == f"copy-{table}"]
            found = [match[1] for error in errors if (match := re.search(r"run: (UPDATE .*)", error))]
            return found if len(found) == len(errors) else []

        for table, (_, key) in TABLES.items():
            updates = wait_for(f"the sink of {table} to notice the restore", lambda table=table: statements(table))
            if key:
                steps = [f"TRUNCATE {table}", f"DELETE FROM tagline_sink_progress WHERE target = '{table}'::regclass"]
            else:
                cut = f"p.target = '{table}'::regclass AND c._partition = p.partition AND c._offset >= p.resume_offset"
                steps = [f"DELETE FROM {table} c USING tagline_sink_progress p WHERE {cut}", *updates]
            self.postgres.sql("; ".join(["BEGIN", "LOCK TABLE tagline_sink_progress", *steps, "COMMIT"]))
