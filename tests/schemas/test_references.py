"""A generated schema that protoc or Java's Avro takes can be imported, and its records read as they do there. `SEEDS=20000` runs longer."""

import json
import os
import unittest
from typing import Any

import random_avro
import random_protobuf
from local_cluster import Cluster
from serializers import Api
from test_readers import produce

SEEDS = range(int(os.environ.get("SEEDS", "400")))


def comparable(shown: Any) -> Any:
    """A record that was not decoded is shown as its bytes."""
    return json.loads(shown, parse_float=Digits) if isinstance(shown, str) and shown.startswith("{") else shown


class Digits(float):
    """Java and Rust print different digits of a float beyond those that it has."""

    def __eq__(self, other: object) -> bool:
        return isinstance(other, int | float) and abs(self - other) <= abs(self) * 2e-7

    __hash__ = float.__hash__


class References(unittest.TestCase):
    def check(self, form: str, samples: list[tuple[str, list[tuple[bytes, Any]]]]) -> None:
        self.assertGreater(len(samples), len(SEEDS) / 4, "too few schemas are valid")
        cluster = Cluster()
        self.addCleanup(cluster.close)
        api = Api(cluster.address)
        api("PUT", "/mode", mode="IMPORT")
        cluster.run("stream", "create", "samples", "--partitions", "1")
        numbered = list(enumerate(samples, 1))
        refused = [text for id, (text, _) in numbered if api.register(f"s{id}", text, schemaType=form, id=id, version=1) != id]
        self.assertFalse(len(refused), f"{len(refused)} were refused, such as {min(refused, key=len, default='')}")

        records = [(b"\0" + id.to_bytes(4) + data, text, value) for id, (text, some) in numbered for data, value in some]
        produce(cluster.address, [("samples", None, it[0], None) for it in records])
        misread = [f"{text}\ngave {read['value']}\nand not {json.dumps(value)}"
                   for (_, text, value), read in zip(records, cluster.records("samples"), strict=True)
                   if comparable(read["value"]) != value]
        self.assertFalse(len(misread), f"{len(misread)} were misread, such as {min(misread, key=len, default='')}")

    def test_avro_reads_as_in_java(self) -> None:
        self.check("AVRO", random_avro.samples(SEEDS))

    def test_protobuf_reads_as_with_protoc(self) -> None:
        self.check("PROTOBUF", random_protobuf.samples(SEEDS))
