"""Distributed Connect copies a file through a topic into another, while it and the leaders restart."""

import json
import signal
import urllib.request

from programs import Site, cluster, stop, wait_until

LINES = 2000
WORKER = "connect-distributed.sh connect.properties"


def put_connector(site: Site, name: str, settings: dict[str, str]) -> bool:
    url = f"http://127.0.0.1:{site.spare_ports[0]}/connectors/{name}/config"
    request = urllib.request.Request(url, json.dumps(settings).encode(), {"Content-Type": "application/json"}, method="PUT")
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).close()
    except OSError:
        return False
    return True


def add_lines(site: Site, lot: int) -> None:
    with (site.home / "in.txt").open("a") as file:
        file.write("".join(f"{number}\n" for number in range(lot * LINES, (lot + 1) * LINES)))


def copied(site: Site, lots: int) -> list[str]:
    wanted = set(map(str, range(lots * LINES)))
    wait_until(f"{lots} lots of lines are copied", lambda: set((site.home / "out.txt").read_text().split()) == wanted)
    return (site.home / "out.txt").read_text().split()


def wait_for_commit(site: Site) -> None:
    position = f'"position":{(site.home / "in.txt").stat().st_size}'
    wait_until("the source has saved its offset", lambda: any(position in it["value"] for it in site.records("connect-offsets")))


with cluster() as site:
    (site.home / "connect.properties").write_text(f"""
        bootstrap.servers={site.bootstrap}
        listeners=http://127.0.0.1:{site.spare_ports[0]}
        group.id=connect
        key.converter=org.apache.kafka.connect.storage.StringConverter
        value.converter=org.apache.kafka.connect.storage.StringConverter
        config.storage.topic=connect-configs
        offset.storage.topic=connect-offsets
        status.storage.topic=connect-status
        # These only save the test time.
        plugin.discovery=service_load
        offset.flush.interval.ms=500
        scheduled.rebalance.max.delay.ms=0
        config.storage.max.compaction.lag.ms=1000
        offset.storage.max.compaction.lag.ms=1000
    """)
    site.run("touch in.txt out.txt; tagline stream create lines --partitions 4")
    worker = site.start(WORKER)
    source = {"connector.class": "FileStreamSource", "file": "in.txt", "topic": "lines"}
    sink = {"connector.class": "FileStreamSink", "file": "out.txt", "topics": "lines"}
    wait_until("Connect takes the source", lambda: put_connector(site, "source", source | {"batch.size": "10"}))
    wait_until("Connect takes its change", lambda: put_connector(site, "source", source))
    wait_until("Connect takes the sink", lambda: put_connector(site, "sink", sink))
    for lot in range(3):
        add_lines(site, lot)
        if lot:
            site.kill_leader(lot)
        copied(site, lot + 1)
        wait_for_commit(site)

    stop(worker)
    written = len(site.records("lines"))
    site.wait_until_compacted("connect-offsets")
    site.wait_until_compacted("connect-configs")
    for lot in 3, 4:
        add_lines(site, lot)
        worker = site.start(WORKER)
        assert copied(site, lot + 1).count("0") == 1, "the sink or the source has started afresh"
        wait_for_commit(site)
        stop(worker, signal.SIGKILL)
    assert len(site.records("lines")) == written + 2 * LINES, "the source has not gone on from its offset"
