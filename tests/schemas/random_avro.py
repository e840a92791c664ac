"""Random Avro schemas, with records of those that Java's Avro takes. Few names are shared by many types, so that scopes matter."""

import base64
import json
import os
import random
import subprocess
import sys
from typing import Any

PRIMITIVES = ["null", "boolean", "int", "long", "float", "double", "bytes", "string"]
NAMES, SPACES = ["A", "B", "C", "É", "_1", "record", "array"], ["", "a", "a.b", "B", "c", "a.c"]
# Java ignores each of these logical types, since it does not fit its type.
ODD = [{"type": "string", "logicalType": "date"}, {"type": "bytes", "logicalType": "decimal"}, {"type": "int", "logicalType": "timestamp-millis"},
       {"type": "bytes", "logicalType": "decimal", "precision": 2, "scale": 5}, {"type": "long", "logicalType": "unheard-of"},
       {"type": "bytes", "logicalType": "decimal", "precision": 0}, {"type": "bytes", "logicalType": "decimal", "precision": 4, "scale": -1},
       {"type": "double", "logicalType": 7}, {"type": "string", "avro.java.string": "String"}, {"type": "long", "name": "A", "size": 3}]
# Records that nest 100 deep are rejected, as docs/schemas.md says.
MAX_DEPTH = 90


class Schema:
    def __init__(self, dice: random.Random) -> None:
        self.dice = dice
        self.names: list[str] = []

    def named(self, kind: str, outer: str) -> dict[str, Any]:
        """No full name is defined twice, since Java's versions disagree on what that means."""
        dice = self.dice
        name, space = dice.choice(NAMES), dice.choice([*SPACES, outer])
        if (full_name := f"{space}.{name}") in self.names:
            return self.named(kind, outer)
        self.names += [name, full_name]
        forms: list[dict[str, Any]] = [{"name": name, "namespace": space}, {"name": full_name, "namespace": "other"}]
        forms += [{"name": name}, {"name": name, "namespace": None}] * (space == outer)
        return {"type": kind, **dice.choice(forms), **dice.choice([{}, {}, {"aliases": [dice.choice(NAMES)]}, {"doc": None}])}

    def record(self, depth: int, outer: str) -> dict[str, Any]:
        record = self.named(self.dice.choice(["record"] * 5 + ["error"]), outer)
        space = self.names[-1].rpartition(".")[0]
        names = self.dice.sample(["id", "ID", "_id", "type", "név", "f1"], self.dice.randrange(depth == 0, 5))
        extras: list[dict[str, Any]] = [{}, {}, {"order": "ignore"}, {"aliases": ["id"]}, {"logicalType": "date"}, {"namespace": "a"}]
        return record | {"fields": [{"name": it, "type": self.type(depth + 1, space), **self.dice.choice(extras)} for it in names]}

    def type(self, depth: int, space: str) -> Any:
        dice = self.dice
        if len(self.names) > 40:
            return "long"
        match dice.randrange(12 if depth < 4 else 7):
            case 0 | 1:
                return dice.choice([dice.choice(PRIMITIVES), {"type": dice.choice(PRIMITIVES)}])
            case 2:
                return dice.choice(ODD)
            case 3:
                return self.named("enum", space) | {"symbols": dice.sample(["X", "x", "null", "_", "Ü"], dice.randrange(1, 5))}
            case 4:
                return self.named("fixed", space) | {"size": dice.choice([0, 1, 12, 16])}
            case 5:
                name = dice.choice(self.names)
                return ["null", dice.choice([name, name, {"type": name}])]
            case 6:
                # Most of these refer to a later type, or to none.
                return ["null", dice.choice(NAMES if dice.random() < 0.3 else self.names[1:][-1:])]
            case 7:
                return {"type": "array", "items": self.type(depth + 1, space)}
            case 8:
                return {"type": "map", "values": self.type(depth + 1, space)}
            case 9:
                return [self.type(depth + 1, space) for _ in range(dice.randrange(1, 4))]
        return self.record(depth, space)


def depth_of(value: Any) -> int:
    parts = value.values() if isinstance(value, dict) else value if isinstance(value, list) else None
    return 0 if parts is None else 1 + max(map(depth_of, parts), default=0)


def samples(seeds: range) -> list[tuple[str, list[tuple[bytes, Any]]]]:
    """Each schema that Java takes, with the bytes and the values of some records."""
    texts = [json.dumps(Schema(random.Random(it)).record(0, "")) for it in seeds]
    folder = os.environ["AVRO_SAMPLES"]
    command = ["java", "-Xss256k", "-cp", f"{folder}:{folder}/*", "Samples"]
    lines = subprocess.run(command, input="\n".join(texts).encode(), stdout=subprocess.PIPE, check=True, timeout=600).stdout.splitlines()
    sys.setrecursionlimit(10_000)
    records = [[(base64.b64decode(data), value) for data, value in json.loads(it) if depth_of(value) < MAX_DEPTH] for it in lines]
    return [it for it in zip(texts, records, strict=True) if it[1]]
