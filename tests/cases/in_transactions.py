"""What `Site.produce` does if IN_TRANSACTIONS is set. To the rest of a case, a committed transaction must be the same as plain writes."""
import contextlib
import itertools
import json
import uuid
from collections.abc import Iterable
from typing import Any

from confluent_kafka import KafkaException, Producer

# With far fewer, some cases write too slowly to fill their disks.
RECORDS_PER_TRANSACTION = 20_000


def produce(addresses: str, records: Iterable[tuple[str, Any, Any]], seconds: float) -> list[Any]:
    """Gives the values of the transactions that were committed. It stops at the first that is not committed in time."""
    producer = Producer({"bootstrap.servers": addresses, "transactional.id": str(uuid.uuid4()), "compression.type": "lz4", "log_level": 0})
    committed: list[Any] = []
    rest = iter(records)
    with contextlib.suppress(KafkaException):
        producer.init_transactions(seconds)
        while lot := list(itertools.islice(rest, RECORDS_PER_TRANSACTION)):
            producer.begin_transaction()
            for stream, key, value in lot:
                producer.produce(stream, json.dumps(value), key)
            # Without a timeout of its own, the client's commit would wait for these for as long as the transaction may last.
            if producer.flush(seconds):
                break
            producer.commit_transaction(seconds)
            committed += [value for _, _, value in lot]
    producer.purge()
    return committed
