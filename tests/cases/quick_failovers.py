"""Billing with refunds, a producer that follows leaders quickly, and several changes of leader in a row."""
import itertools
import threading
from collections.abc import Callable
from typing import Any

from harness import *

PRICE = 100


class Ads:
    """Each advertiser has one click and one refund of its price. The times are those of sending and of the acknowledgement."""

    def __init__(self, site: Any) -> None:
        self.producer = Producer({"bootstrap.servers": site.addresses, "enable.idempotence": True, "linger.ms": 0, "log_level": 0, "retry.backoff.ms": 10,
                                  "retry.backoff.max.ms": 20, "socket.timeout.ms": 2000, "request.timeout.ms": 2000, "topic.metadata.refresh.interval.ms": 500})
        self.sent: dict[Any, Any]
        self.acked: dict[Any, Any]
        self.names, self.sent, self.acked = (f"a{n}" for n in itertools.count()), {}, {}

    def send(self, stream: str, name: str, value: Any, then: Callable[..., Any] = lambda: None) -> None:
        def done(error: Any, _: Any) -> None:
            if not error:
                self.acked[stream, name] = time.time()
                then()

        self.sent[stream, name] = time.time()
        self.producer.produce(stream, json.dumps(value | {"ts": now_ms()}), name, on_delivery=done)

    def show(self, name: str) -> None:
        self.send("impressions", name, {"impression_id": name, "advertiser": name, "cpc": PRICE})

    def click(self, name: str, then: Callable[..., Any] = lambda: None) -> None:
        self.send("clicks", name, {"impression_id": name, "click_id": name}, then)

    def refund(self, name: str) -> None:
        self.send("refunds", f"{name}-refund", {"adjustment_id": name, "advertiser": name, "amount": -PRICE})

    def keep_doing(self, step: Callable[..., Any], work: Callable[..., Any]) -> None:
        """Calls `step` every few milliseconds for as long as `work` takes."""
        (worker := threading.Thread(target=work)).start()
        while worker.is_alive():
            step()
            time.sleep(0.004)
            self.producer.poll(0)
        if self.producer.flush(30) or self.producer.flush(30):
            no_scene("the producer's records were not acknowledged")


def freeze_in_turn(site: Any, count: int) -> None:
    """Stops one node after another for half a second, which is just long enough to lose its leads."""
    for node in itertools.islice(itertools.cycle(site.nodes), count):
        site.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        site.processes[node].send_signal(signal.SIGCONT)


def verdicts(site: Any, count: int, suffix: str = "") -> Any:
    """The advertisers whose refunds were applied, and the errors of the others, once all have been judged."""
    look = lambda: ({it["advertiser"] for it in site.read("charges" + suffix) if "adjustment_id" in it},
                    {json.loads(it["value"])["advertiser"]: it["error"] for it in site.read("rejects" + suffix)})
    applied, rejected = eventually(look, 40, lambda it: len(it[0]) + len(it[1]) >= count)
    if len(applied) + len(rejected) != count:
        no_scene(f"{len(applied)} rows and {len(rejected)} rejects for {count} refunds")
    return applied, rejected
