"""Sends a schema to every node of a secured cluster, as a user who may only read one stream."""
import base64
import http.client
import json
import time
from typing import Any

from harness import no_scene
from secured import PASSWORD, SecuredSite


def test_compatibility(site: Any, node: int, text: str, seconds: float = 40) -> Any:
    """The HTTP status, or what happened instead."""
    connection = http.client.HTTPSConnection("localhost", site.port + node, context=site.context, timeout=seconds)
    headers = {"Authorization": "Basic " + base64.b64encode(f"reader:{PASSWORD}".encode()).decode(), "Content-Type": "application/json"}
    try:
        connection.request("POST", "/compatibility/subjects/clicks-value/versions/latest", json.dumps({"schemaType": "PROTOBUF", "schema": text}), headers)
        return connection.getresponse().status
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__


def offer_to_all(texts: list[str]) -> Any:
    """Gives the answers, the nodes that have died, each node's peak memory in MiB, and how many logs tell of a stack overflow."""
    with SecuredSite() as site:
        site.boot()
        site.add_user("reader", "--read", "clicks")
        killed = site.guard_memory()
        if test_compatibility(site, 1, 'syntax = "proto3"; message Click {}') != 200:
            no_scene("the user cannot test a plain schema")
        answers = [test_compatibility(site, node, texts[(node - 1) % len(texts)]) for node in site.nodes]
        time.sleep(1)
        return (answers, [node for node in site.nodes if not site.is_alive(node)],
                [max(killed.get(node, 0), site.peak_bytes(node)) >> 20 for node in site.nodes],
                sum("overflowed its stack" in site.log(node) for node in site.nodes))
