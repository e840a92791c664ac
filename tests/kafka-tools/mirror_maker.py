"""The guide's steps feed billing from a real Kafka. MirrorMaker is stopped once and killed once, and so are leaders."""

import json
import re
import signal
import time
from collections import Counter
from pathlib import Path

from programs import Site, cluster, stop, wait_until

GUIDE = Path(__file__).resolve().parents[2] / "docs/from-kafka.md"
CLICKS = 2000


def start_kafka(site: Site) -> None:
    broker, controller = (f"127.0.0.1:{port}" for port in site.spare_ports[:2])
    (site.home / "kafka.properties").write_text(f"""
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://{broker},CONTROLLER://{controller}
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@{controller}
        log.dirs=kafka
        offsets.topic.replication.factor=1
    """)
    site.environment["KAFKA"] = broker
    site.run("kafka-storage.sh format --config kafka.properties --cluster-id dGFnbGluZS1rYWZrYS0wMQ")
    site.start("kafka-server-start.sh kafka.properties")
    for options in ["bids --partitions 2", "impressions --partitions 3", "clicks --partitions 3", "budgets --config cleanup.policy=compact"]:
        site.run(f"kafka-topics.sh --bootstrap-server $KAFKA --create --topic {options}")


def click(site: Site, lot: int) -> None:
    """Writes impressions to Kafka, and a click on each."""
    now_ms = int(time.time() * 1000)
    events = (
        {"impression_id": f"i{number}", "click_id": f"c{number}", "advertiser": f"a{number**2 % 7}", "cpc": 100, "ts": now_ms}
        for number in range(lot * CLICKS, (lot + 1) * CLICKS)
    )
    lines = "".join(f"{event['impression_id']}\t{json.dumps(event)}\n" for event in events)
    for topic in "impressions", "clicks":
        site.run(f"kafka-console-producer.sh --bootstrap-server $KAFKA --topic {topic} --reader-property parse.key=true", lines)


def check_charges(site: Site, lots: int) -> None:
    wait_until(f"{lots} lots of clicks are charged", lambda: len(site.records("charges")) >= lots * CLICKS)
    charged = Counter(json.loads(record["value"])["click_id"] for record in site.records("charges"))
    assert charged == Counter(f"c{number}" for number in range(lots * CLICKS))


with cluster(workers=1) as site:
    create_streams, start_billing, configure, mirror, check = re.findall(r"```sh\n(.*?)```", GUIDE.read_text(), re.DOTALL)
    start_kafka(site)
    click(site, 0)
    site.run(create_streams + start_billing + configure)
    mirror_maker = site.start(mirror)
    check_charges(site, 1)
    assert '"click_id":"c0"' in site.run(check)
    wait_until("budgets has its settings", lambda: "compacted" in site.run("tagline stream describe budgets"))

    site.kill_leader(1)
    click(site, 1)
    site.kill_leader(2)
    check_charges(site, 2)
    stop(mirror_maker)
    mirror_maker = site.start(mirror)
    click(site, 2)
    check_charges(site, 3)
    assert len(site.records("clicks")) == 3 * CLICKS, "clicks were copied twice"

    stop(mirror_maker, signal.SIGKILL)
    site.start(mirror)
    click(site, 3)
    check_charges(site, 4)
    assert len(site.records("clicks")) == 4 * CLICKS, "clicks were copied twice after a kill"
