"""Writes and reads Avro and Protobuf in Confluent's frame, with schemas that only the cluster's registry holds."""

import base64
import http.client
import io
import json
import random
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from typing import Any

import fastavro
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from ..cluster import Hang

Fields = dict[str, Any]
Encoder = Callable[[Fields], bytes]
FORMATS = ("json", "avro", "protobuf")
TEXTS_AND_NUMBERS = {
    "bids": ("bid_id advertiser", "price ts"),
    "impressions": ("impression_id advertiser", "cpc ts"),
    "clicks": ("click_id impression_id", "ts"),
    "adjustments": ("adjustment_id advertiser", "amount ts"),
    "orders": ("shop buyer", "id cents ms"),
    "payments": ("", "id ms"),
    "prices": ("item note", "shelf cents"),
}
PATIENCE_S = 120


def _message_class(file: Any) -> Any:
    pool = descriptor_pool.DescriptorPool()
    name = file.message_type[0].name
    return message_factory.GetMessageClass(pool.AddSerializedFile(file.SerializeToString()).message_types_by_name[name])


class Registry:
    def __init__(self, address: str) -> None:
        self._nodes = address.split(",")
        self._http = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self._decoders: dict[int, tuple[str, Callable[[bytes], Fields]]] = {}

    def _ask(self, method: str, path: str, body: Fields | None = None) -> Any:
        """Tries any node until one answers. None stands for 404."""
        deadline = time.time() + PATIENCE_S
        while time.time() < deadline:
            request = urllib.request.Request(f"http://{random.choice(self._nodes)}{path}", json.dumps(body).encode() if body else None,
                                             {"Content-Type": "application/json"}, method=method)
            try:
                with self._http.open(request, timeout=5) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as error:
                if error.code == 404:
                    return None
                if error.code != 503:
                    raise Hang(f"{method} {path}: {error.code} {error.read()!r}") from None
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.1)
        raise Hang(f"the registry did not answer {method} {path}")

    def allow_any_change(self) -> None:
        """A subject can then have schemas of both formats."""
        self._ask("PUT", "/config", {"compatibility": "NONE"})

    def _frame(self, stream: str, kind: str, schema: str) -> bytes:
        return b"\0" + int(self._ask("POST", f"/subjects/{stream}-value/versions", {"schemaType": kind, "schema": schema})["id"]).to_bytes(4)

    def _avro(self, stream: str, fields: list[tuple[str, bool]]) -> Encoder:
        schema = {"type": "record", "name": "Event", "fields": [{"name": name, "type": ["null", "string" if is_text else "long"]} for name, is_text in fields]}
        frame, parsed = self._frame(stream, "AVRO", json.dumps(schema)), fastavro.parse_schema(schema)

        def encode(value: Fields) -> bytes:
            fastavro.schemaless_writer(body := io.BytesIO(), parsed, value)
            return frame + body.getvalue()

        return encode

    def _protobuf(self, stream: str, fields: list[tuple[str, bool]]) -> Encoder:
        file, types = descriptor_pb2.FileDescriptorProto(name="event.proto", syntax="proto3"), descriptor_pb2.FieldDescriptorProto
        message = file.message_type.add(name="Event")
        for number, (name, is_text) in enumerate(fields, 1):
            message.field.add(name=name, number=number, label=types.LABEL_OPTIONAL, type=types.TYPE_STRING if is_text else types.TYPE_INT64)
        frame, event = self._frame(stream, "PROTOBUF", base64.b64encode(file.SerializeToString()).decode()), _message_class(file)
        return lambda value: frame + b"\0" + bytes(event(**value).SerializeToString())

    def register(self, version: int) -> dict[str, list[Encoder]]:
        """Each stream's encoders. Every version has the fields in another order, so a reader that takes the wrong schema gets wrong values."""
        encoders = {}
        for stream, (texts, numbers) in TEXTS_AND_NUMBERS.items():
            fields = [(name, True) for name in (*texts.split(), f"unused{version}")] + [(name, False) for name in numbers.split()]
            random.Random(version).shuffle(fields)
            encoders[stream] = [self._avro(stream, fields), self._protobuf(stream, fields)]
        return encoders

    def _fetch(self, id_: int) -> None:
        if not (found := self._ask("GET", f"/schemas/ids/{id_}?format=serialized")):
            return
        if found.get("schemaType") == "PROTOBUF":
            event = _message_class(descriptor_pb2.FileDescriptorProto.FromString(base64.b64decode(found["schema"])))

            def decode(body: bytes) -> Fields:
                message = event.FromString(body[1:])
                return {it.name: getattr(message, it.name) for it in event.DESCRIPTOR.fields if not it.has_presence or message.HasField(it.name)}

            self._decoders[id_] = "protobuf", decode
        else:
            schema = fastavro.parse_schema(json.loads(found["schema"]))
            self._decoders[id_] = "avro", lambda body: fastavro.schemaless_reader(io.BytesIO(body), schema)

    def decode(self, value: bytes | None) -> tuple[str, Fields | None]:
        """A value's format and its fields. In a binary one, those that are null or empty are left out."""
        if not value or value[0]:
            return "json", json.loads(value or "null")
        if (id_ := int.from_bytes(value[1:5])) not in self._decoders:
            self._fetch(id_)
        if id_ not in self._decoders:
            return "unknown", {"unknown schema": id_}  # This is right only for a record that a restore has undone since it was read.
        format_, decode = self._decoders[id_]
        return format_, {name: field for name, field in decode(value[5:]).items() if field not in (None, "", {})}
