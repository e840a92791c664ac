"""A Streams application counts words exactly, while leaders are killed and it restarts without its state directory."""

import json
import random
from collections import Counter

from programs import Site, cluster, stop, wait_until

counts: Counter[str] = Counter()


def write(site: Site) -> None:
    words = [f"w{int(random.paretovariate(0.5))}" for _ in range(5000)]
    counts.update(words)
    site.run("tagline stream write words -K :", "".join(f"{number}:{word}\n" for number, word in enumerate(words)))


def check(site: Site) -> None:
    wait_until("the counts are right", lambda: {it["key"]: int(it["value"]) for it in site.records("counts")} == counts)


with cluster() as site:
    site.run("tagline stream create words --partitions 4; tagline stream create counts --partitions 4 --cleanup compact")
    application = site.start("count.sh $TAGLINE_CLUSTER first-state")
    for shard in None, 1, 2:
        write(site)
        if shard:
            site.kill_leader(shard)
        check(site)
    names = [stream["name"] for stream in json.loads(site.run("tagline stream list --json"))]
    changelog, repartition = (next(name for name in names if name.endswith(kind)) for kind in ("changelog", "repartition"))
    wait_until("the repartition topic is purged", lambda: all(it["start"] == it["end"] for it in site.partitions(repartition)))

    stop(application)
    site.wait_until_compacted(changelog)
    write(site)
    site.start("count.sh $TAGLINE_CLUSTER second-state")
    check(site)
