"""Flat Avro records in Confluent's frame, calls to a cluster's registry, and a stand-in for another registry."""
import contextlib
import json
import struct
import threading
import time
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from harness import Producer, no_scene


def schema_of(name: str, event: dict[str, Any]) -> str:
    """A record with the event's fields, in their order."""
    return json.dumps({"type": "record", "name": name,
                       "fields": [{"name": field, "type": "string" if isinstance(it, str) else "long"} for field, it in event.items()]})


def long(number: int) -> bytes:
    out, number = b"", 2 * number
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def framed(schema_id: int, event: dict[str, Any]) -> bytes:
    return struct.pack(">bi", 0, schema_id) + b"".join(long(len(it)) + it.encode() if isinstance(it, str) else long(it) for it in event.values())


def new_producer(site: Any) -> Any:
    return Producer({"bootstrap.servers": site.addresses, "enable.idempotence": True, "log_level": 0})


def send_framed(producer: Any, stream: str, schema_id: int, events: Any, seconds: float = 30) -> int:
    """Gives how many were acknowledged."""
    acked = []
    for event in events:
        producer.produce(stream, framed(schema_id, event), event["impression_id"], on_delivery=lambda error, _: None if error else acked.append(1))
    producer.flush(seconds)
    producer.purge()
    return len(acked)


def call_registry(site: Any, method: str, path: str, body: Any) -> Any:
    request = urllib.request.Request(f"http://{site.address(1)}{path}", json.dumps(body).encode(), {"Content-Type": "application/json"}, method=method)
    for _ in range(20):
        try:
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20))
        except urllib.error.HTTPError as error:
            if error.code != 503:
                no_scene(f"{method} {path}: {error.read()!r}")
            time.sleep(0.5)
    no_scene(f"{method} {path} was not served")


class OtherRegistry:
    """One server on this machine."""

    def __init__(self) -> None:
        answers: dict[str, Any] = {"/subjects": [], "/schemas": []}
        self.answers = answers

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                answer = answers.get(path := self.path.partition("?")[0])
                body = json.dumps({"error_code": 40403 if path.startswith("/schemas") else 40401} if answer is None else answer).encode()
                with contextlib.suppress(ConnectionError):
                    self.send_response(404 if answer is None else 200)
                    self.send_header("Content-Length", str(len(body)))
                    self.end_headers()
                    self.wfile.write(body)

            def log_message(self, *_: Any) -> None:
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}"

    def learn(self, subject: str, schema_id: int, schema: str) -> None:
        versions = self.answers.setdefault(f"/subjects/{subject}/versions", [])
        versions.append(version := len(versions) + 1)
        entry = {"subject": subject, "version": version, "id": schema_id, "schema": schema}
        self.answers["/schemas"].append(entry)
        self.answers.update({"/subjects": sorted({*self.answers["/subjects"], subject}), f"/schemas/ids/{schema_id}": {"schema": schema},
                             f"/schemas/ids/{schema_id}/versions": [{"subject": subject, "version": version}],
                             f"/subjects/{subject}/versions/{version}": entry, f"/subjects/{subject}/versions/latest": entry})
