"""A compacted stream, `prices`, of whose survivors an operator has given up some in the middle and some at the end."""
import os
import time

from harness import eventually, no_scene
from postgres_server import IS_CONTROL, SinkSite
from table_parity import spoil_parity

# isort: split
from confluent_kafka.admin import AdminClient, NewTopic

KEYS = 3000
LOSSES = 0 if IS_CONTROL else 2


def lose_survivors(site: SinkSite) -> set[int]:
    """Starts a node and a worker, and gives the keys that a consumer still gets. The last is `KEYS`."""
    site.boot("w1")
    admin = AdminClient({"bootstrap.servers": site.addresses, "log_level": 0})
    admin.create_topics([NewTopic("prices", 1, config={"cleanup.policy": "compact", "max.compaction.lag.ms": "1000"})])["prices"].result(30)
    for version in range(2):
        site.put("prices", [(str(key), {"id": key, "version": version, "padding": os.urandom(2000).hex()}) for key in range(KEYS)])
    eventually(lambda: [it["version"] for it in site.read("prices")] == [1] * KEYS, 60) or no_scene("the stream was not compacted")
    if not IS_CONTROL:
        survivors = site.read("prices")
        marks = [survivors[at]["padding"][place:place + 20].encode() for at in (KEYS // 2, -1) for place in range(100, 1000, 100)]
        # Damage at the very end of the log would pass for a torn write.
        site.must("stream", "create", "filler", "--partitions", 1)
        site.put("filler", [(None, os.urandom(20_000).hex()) for _ in range(50)])
        time.sleep(12)
        site.stop(1)
        for file in site.folder.glob("disk-*/*"):
            data = damaged = file.read_bytes()
            for mark in marks:
                damaged = damaged.replace(mark, b"y" + mark[1:])
            if damaged != data:
                with file.open("r+b") as opened:
                    opened.write(damaged)
                spoil_parity(file)
        site.start(1)
        site.settles(6)

        def is_given_up() -> bool:
            site.put("prices", [(str(KEYS), {"id": KEYS})])
            if any("records of stream prices" in it for it in site.complaints()):
                site.recover()
            return KEYS in [it["id"] for it in site.read("prices", 3)]

        eventually(is_given_up, 120) or no_scene("the losses were not given up")
    site.put("prices", [(str(KEYS), {"id": KEYS})])
    left = {it["id"] for it in site.read("prices")}
    losses = sum(key not in left and key + 1 in left for key in range(KEYS))
    losses == LOSSES or no_scene(f"the stream has {losses} losses")
    return left
