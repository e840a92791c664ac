"""With `exactly_once_v2`, a Streams application counts exactly although it and the leaders are killed in the middle of its work."""

import signal
from collections import Counter

from programs import cluster, stop, wait_until

WORDS = [f"w{number**2 % 101}" for number in range(20_000)]

with cluster() as site:
    site.run("tagline stream create words --partitions 4; tagline stream create counts --partitions 4")

    def counts() -> dict[str, int]:
        return {it["key"]: int(it["value"]) for it in site.records("counts")}

    def wait_for_more_than(counted: int) -> None:
        wait_until("it has begun on these words", lambda: sum(counts().values()) > counted)

    for lot, shard in enumerate([1, 2]):
        application = site.start("count.sh $TAGLINE_CLUSTER state exactly_once_v2")
        site.run("tagline stream write words -K :", "".join(f"{number}:{word}\n" for number, word in enumerate(WORDS)))
        wait_for_more_than(lot * len(WORDS))
        site.kill_leader(shard)
        stop(application, signal.SIGKILL)
    site.start("count.sh $TAGLINE_CLUSTER state exactly_once_v2")
    wait_until("the counts are right", lambda: counts() == Counter(WORDS * 2))
    rows = [(it["key"], it["value"]) for it in site.records("counts")]
    assert len(rows) == len(set(rows)), "a count was written twice"
