"""Confluent's serializers at their defaults, for events whose fields are strings and whole numbers, and the registry's bare API."""

import base64
import json
import ssl
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable
from typing import Any

from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroDeserializer, AvroSerializer
from confluent_kafka.schema_registry.json_schema import JSONDeserializer, JSONSerializer
from confluent_kafka.schema_registry.protobuf import (
    ProtobufDeserializer,
    ProtobufSerializer,
)
from confluent_kafka.serialization import MessageField, SerializationContext
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

Fields = dict[str, type]
Event = dict[str, Any]

IMPRESSION: Fields = {"impression_id": str, "advertiser": str, "cpc": int, "ts": int}
CLICK: Fields = {"click_id": str, "impression_id": str, "ts": int}
FORMATS = ("avro", "protobuf", "json")


def client(address: str) -> Any:
    """A new client, whose cache is empty."""
    return SchemaRegistryClient({"url": f"http://{address}"})


def avro_schema(fields: Fields, optional: Iterable[str] = ()) -> str:
    """The optional fields come first, so a reader that ignores the writer's schema misreads all the others."""
    added = [{"name": it, "type": ["null", "string"], "default": None} for it in optional]
    own = [{"name": it, "type": "string" if kind is str else "long"} for it, kind in fields.items()]
    return json.dumps({"type": "record", "name": "Event", "namespace": "ads", "fields": [*added, *own]})


def json_schema(fields: Fields) -> str:
    properties = {it: {"type": "string" if kind is str else "integer"} for it, kind in fields.items()}
    return json.dumps({"title": "Event", "type": "object", "properties": properties})


def protobuf_class(fields: Fields) -> Any:
    """The class that protoc would generate. Its message is the second of its file, so each value carries a message index."""
    field = descriptor_pb2.FieldDescriptorProto
    file = descriptor_pb2.FileDescriptorProto(name="event.proto", package="ads", syntax="proto3")
    file.message_type.add(name="Unused").field.add(name="flag", number=1, type=field.TYPE_BOOL, label=field.LABEL_OPTIONAL)
    message = file.message_type.add(name="Event")
    for number, (it, kind) in enumerate(fields.items(), 1):
        message.field.add(name=it, number=number, type=field.TYPE_STRING if kind is str else field.TYPE_INT64, label=field.LABEL_OPTIONAL)
    return message_factory.GetMessageClass(descriptor_pool.DescriptorPool().AddSerializedFile(file.SerializeToString()).message_types_by_name["Event"])


def writer(form: str, registry: Any, topic: str, fields: Fields, optional: Iterable[str] = (), conf: Any = None) -> Callable[..., bytes]:
    """A function from an event to a record's value. With an id in a header, it adds that to the list that it is given."""
    if form == "protobuf":
        make = protobuf_class(fields)
        serialize = ProtobufSerializer(make, registry, conf)
    elif form == "avro":
        make, serialize = dict, AvroSerializer(registry, avro_schema(fields, optional), conf=conf)
    else:
        make, serialize = dict, JSONSerializer(json_schema(fields), registry, conf=conf)
    return lambda event, headers=None: serialize(make(**event), SerializationContext(topic, MessageField.VALUE, headers))


def read(form: str, registry: Any, topic: str, fields: Fields, value: bytes, headers: Any = None) -> Any:
    """The inverse of `writer`. It asks the registry for the writer's schema."""
    context = SerializationContext(topic, MessageField.VALUE, headers)
    if form == "protobuf":
        message = ProtobufDeserializer(protobuf_class(fields), {}, registry)(value, context)
        return {it: getattr(message, it) for it in fields}
    return (AvroDeserializer(registry) if form == "avro" else JSONDeserializer(None, schema_registry_client=registry))(value, context)


class Api:
    """The REST API by hand. A call gives the answer, or the number of its error."""

    def __init__(self, address: str, login: str = "", authority: str = "") -> None:
        self.url = f"http{'s' if authority else ''}://{address}"
        self.context = ssl.create_default_context(cafile=authority) if authority else None
        self.headers = {"Content-Type": "application/vnd.schemaregistry.v1+json"}
        if login:
            self.headers["Authorization"] = f"Basic {base64.b64encode(login.encode()).decode()}"

    def __call__(self, method: str, path: str, **body: Any) -> Any:
        request = urllib.request.Request(self.url + path, json.dumps(body).encode() if body else None, self.headers, method=method)
        try:
            with urllib.request.urlopen(request, timeout=30, context=self.context) as answer:
                return json.load(answer)
        except urllib.error.HTTPError as error:
            return json.load(error)["error_code"] if "json" in error.headers["Content-Type"] else error.code

    def register(self, subject: str, schema: str, **more: Any) -> Any:
        """Gives the id, or an error's number in a list."""
        answer = self("POST", f"/subjects/{subject}/versions", schema=schema, **more)
        return answer["id"] if isinstance(answer, dict) else [answer]
