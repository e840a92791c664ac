"""The schema registry, through Confluent's client and by hand."""

import concurrent.futures
import json
import shutil
import signal
import tempfile
import unittest
from pathlib import Path
from typing import Any

from confluent_kafka.schema_registry import (
    Schema,
    SchemaRegistryClient,
    header_schema_id_serializer,
)
from local_cluster import Cluster, wait_for
from processes import Processes
from serializers import FORMATS, IMPRESSION, Api, avro_schema, client, read, writer

EVENT = {"impression_id": "i1", "advertiser": "acme", "cpc": 250000, "ts": 1800000000000}
PRICE = 'syntax = "proto3"; package ads; // In micros.\nmessage Price { int64 micros = 1; }'
BID = 'syntax = "proto3"; import "ads/price.proto"; import "google/type/money.proto"; message Bid { ads.Price price = 1; }'


def numbered(number: int) -> str:
    return avro_schema({f"field_{number}": int})


class Requests(unittest.TestCase):
    cluster: Cluster
    api: Api

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = Cluster()
        cls.addClassCleanup(cls.cluster.close)
        cls.api = Api(cls.cluster.address)

    def test_each_format_makes_a_round_trip_with_its_id_in_the_value_or_in_a_header(self) -> None:
        for form in FORMATS:
            for conf in [None, {"schema.id.serializer": header_schema_id_serializer}]:
                headers: list[Any] = []
                value = writer(form, client(self.cluster.address), form, IMPRESSION, conf=conf)(EVENT, headers)
                self.assertEqual(read(form, client(self.cluster.address), form, IMPRESSION, value, headers), EVENT)
                self.assertEqual(len(headers), bool(conf))
            self.assertEqual(self.api("GET", f"/subjects/{form}-value/versions"), [1])

    def test_a_version_must_be_compatible_at_its_subjects_level(self) -> None:
        registry, breaking = client(self.cluster.address), avro_schema(IMPRESSION | {"required": int})
        self.assertTrue(registry.test_compatibility("grow", Schema(breaking, "AVRO")))
        first = self.api.register("grow", avro_schema(IMPRESSION))
        self.assertLess(first, self.api.register("grow", avro_schema(IMPRESSION, ["country"])))
        self.assertEqual(self.api.register("grow", breaking), [409])
        self.assertFalse(registry.test_compatibility("grow", Schema(breaking, "AVRO")))
        self.assertEqual(self.api("GET", "/config/grow"), 40408)
        registry.set_compatibility("grow", "FORWARD")
        self.assertEqual((registry.get_compatibility("grow"), registry.get_compatibility()), ("FORWARD", "BACKWARD"))
        self.assertEqual(registry.register_schema("grow", Schema(breaking, "AVRO")), registry.get_latest_version("grow").schema_id)

    def test_a_transitive_level_goes_by_every_version(self) -> None:
        optional = {"type": "record", "name": "ads.Event", "fields": [{"name": "field_1", "type": "long", "default": 0}]}
        for schema in avro_schema({}), json.dumps(optional):
            self.api.register("chain", schema)
        self.api("PUT", "/config/chain", compatibility="backward_transitive")
        self.assertEqual(self.api.register("chain", numbered(1)), [409])
        self.api("DELETE", "/config/chain")
        self.assertIsInstance(self.api.register("chain", numbered(1)), int)

    def test_another_spelling_of_a_schema_has_its_id(self) -> None:
        respelled = '\ufeff{"fields": [{"type": {"type": "long"}, "name": "field_7"}],\r\n "name": "ads.Event", "type": "record"}'
        self.assertEqual(self.api.register("spelling", numbered(7)), self.api.register("spelling-too", respelled))
        first = self.api.register("price", PRICE, schemaType="PROTOBUF")
        descriptor = self.api("GET", f"/schemas/ids/{first}?format=serialized")["schema"]
        self.assertEqual(self.api("POST", "/subjects/price", schema=descriptor, schemaType="PROTOBUF")["id"], first)
        self.assertEqual(self.api("GET", f"/schemas/ids/{first}")["schema"], PRICE)

    def test_a_version_that_is_referred_to_cannot_be_deleted(self) -> None:
        references = [{"name": "ads/price.proto", "subject": "ads/price.proto", "version": 1}]
        self.assertEqual(self.api.register("bids", BID, schemaType="PROTOBUF", references=references), [42201])
        self.api.register("ads%2Fprice.proto", PRICE, schemaType="PROTOBUF")
        bid = self.api.register("bids", BID, schemaType="PROTOBUF", references=references)
        self.assertEqual(self.api("GET", f"/schemas/ids/{bid}")["references"], references)
        self.assertEqual(self.api("GET", "/subjects/ads%2Fprice.proto/versions/1/referencedby"), [bid])
        self.assertEqual([self.api("DELETE", f"/subjects/{it}") for it in ["ads%2Fprice.proto", "bids", "ads%2Fprice.proto"]], [42206, [1], [1]])
        self.assertIn("schema", self.api("GET", f"/schemas/ids/{bid}?format=serialized"))

    def test_a_deleted_schema_keeps_its_id(self) -> None:
        given = self.api.register("gone", numbered(2))
        paths = ["/versions/1?permanent=true", "/versions/latest", "/versions/1", "", "?permanent=True", ""]
        self.assertEqual([self.api("DELETE", f"/subjects/gone{it}") for it in paths], [40407, 1, 40406, 40404, [1], 40401])
        self.assertNotIn("gone", self.api("GET", "/subjects?deleted=true"))
        self.assertEqual(self.api("GET", f"/schemas/ids/{given}")["schema"], numbered(2))
        self.assertEqual(self.api.register("gone", numbered(2)), given)
        self.assertEqual(self.api("GET", f"/schemas/ids/{given}/versions"), [{"subject": "gone", "version": 1}])

    def test_an_import_keeps_its_ids_and_overwrites_none(self) -> None:
        self.assertEqual(self.api.register("moved", numbered(3), id=41, version=5), [42205])
        self.api("PUT", "/mode/moved", mode="IMPORT")
        self.assertEqual([self.api.register("moved", numbered(it), id=41, version=5) for it in [3, 3, 4]], [41, 41, [42205]])
        self.api("PUT", "/mode/moved", mode="READONLY")
        self.assertEqual([self.api.register("moved", numbered(it)) for it in [3, 4]], [41, [42205]])
        self.assertEqual([(it["version"], it["id"]) for it in self.api("GET", "/schemas?subjectPrefix=moved")], [(5, 41)])

    def test_bad_requests_are_refused_with_their_codes(self) -> None:
        for schema in ["", "{", '{"type": "nothing"}', "[" * 100_000, json.dumps({"type": "long", "doc": "x" * (1 << 20)})]:
            self.assertEqual(self.api.register("bad", schema), [42201])
        self.assertEqual(self.api.register("bad", '"long"', ruleSet={"domainRules": [{"type": "ENCRYPT"}]}), [42201])
        self.assertEqual(self.api.register(":.other:bad", '"long"'), [42208])
        self.assertEqual(self.api("PUT", "/config", compatibility="SIDEWAYS"), 42203)
        paths = ["/schemas/ids/9", "/subjects/bad/versions", "/subjects/bad/versions/0", "/subjects?deleted=perhaps"]
        self.assertEqual([self.api("GET", it) for it in paths], [40403, 40401, 42202, 400])

    def test_a_web_page_cannot_register(self) -> None:
        for header, refusal in [({"Content-Type": "text/plain;json"}, 415), ({"Host": "pages.example"}, 403)]:
            page = Api(self.cluster.address)
            page.headers |= header
            self.assertEqual(page.register("page", '"long"'), [refusal])


class Rights(unittest.TestCase):
    def test_a_user_has_the_rights_over_a_subject_that_it_has_over_its_stream(self) -> None:
        cluster = Cluster("--secure")
        self.addCleanup(cluster.close)
        authority, password = str(cluster.folder / "cluster/tls/ca.pem"), "a-long-password"
        grants = {"writer": ["--write", "ads."], "reader": ["--read", "ads."], "owner": ["--admin", "ads."], "other": ["--write", "web."]}
        for name, rights in grants.items():
            cluster.run("user", "add", name, *rights, TAGLINE_NEW_PASSWORD=password)
        producer, reader, owner, other = (Api(cluster.address, f"{it}:{password}", authority) for it in grants)
        wait_for("the users", lambda: other("GET", "/subjects") == [])
        self.assertEqual(Api(cluster.address, "", authority)("GET", "/subjects"), 401)

        registry = SchemaRegistryClient({"url": producer.url, "basic.auth.user.info": f"writer:{password}", "ssl.ca.location": authority})
        given = int.from_bytes(writer("avro", registry, "ads.bids", IMPRESSION)(EVENT)[1:5], "big")
        self.assertEqual((reader("GET", "/subjects"), reader("GET", f"/schemas/ids/{given}")["id"]), (["ads.bids-value"], given))
        self.assertEqual([it.register("ads.bids-value", '"long"') for it in [reader, other]], [[40301]] * 2)
        self.assertEqual([other("GET", it) for it in ["/subjects", "/schemas", f"/schemas/ids/{given}", "/config/ads.bids-value"]], [[], [], 40301, 40301])
        stolen = [{"name": "ads.Event", "subject": "ads.bids-value", "version": 1}]
        self.assertEqual(other.register("web.copy", '["ads.Event"]', references=stolen), [40301])
        self.assertEqual([producer("DELETE", "/subjects/ads.bids-value"), owner("PUT", "/config", compatibility="NONE")], [40301] * 2)
        self.assertEqual(owner("DELETE", "/subjects/ads.bids-value"), [1])
        self.assertEqual((owner("PUT", "/mode/ads.old", mode="IMPORT"), owner.register("ads.old", '"int"', id=7)), ({"mode": "IMPORT"}, [40301]))


class Faults(unittest.TestCase):
    def test_ids_outlast_races_kills_and_the_loss_of_a_majority(self) -> None:
        nodes = Processes(3, 2)
        self.addCleanup(nodes.close)
        nodes.boot()

        def register(number: int) -> Any:
            return client(nodes.address(1 + number % 3)).register_schema(f"topic-{number}", Schema(numbered(number), "AVRO"))

        with concurrent.futures.ThreadPoolExecutor(9) as pool:
            ids = list(pool.map(register, range(30)))
        self.assertEqual(len(set(ids)), 30)
        wait_for("node 1's copy", lambda: all(f'"field_{it}"'.encode() in (nodes.disk(1) / "schemas").read_bytes() for it in range(30)))

        nodes.stop(*nodes.nodes, how=signal.SIGKILL)
        nodes.start(1)
        alone = Api(nodes.address(1))

        def shows_all() -> bool:
            try:
                return all(alone("GET", f"/schemas/ids/{given}")["schema"] == numbered(number) for number, given in enumerate(ids))
            except OSError:
                return False

        wait_for("node 1 to answer by itself", shows_all)
        self.assertEqual(alone.register("topic-3", numbered(3)), ids[3])
        self.assertEqual([alone("GET", "/schemas/ids/9"), alone("GET", "/subjects/topic-3/versions/latest")], [503, 503])
        self.assertEqual(alone.register("topic-30", numbered(30)), [503])
        nodes.start(2, 3)
        wait_for("a new id", lambda: isinstance(given := alone.register("topic-30", numbered(30)), int) and given > max(ids))

    def test_a_restore_has_the_backups_schemas_and_repeats_no_id(self) -> None:
        backup = Path(tempfile.mkdtemp(prefix="tagline-"))
        self.addCleanup(shutil.rmtree, backup)
        cluster = Cluster()
        try:
            kept = Api(cluster.address).register("kept", numbered(0))
            cluster.run("backup", "--to", str(backup))
            lost = [Api(cluster.address).register(f"lost-{it}", numbered(it)) for it in range(1, 40)]
        finally:
            cluster.close()
        restored = Cluster(backup=backup)
        self.addCleanup(restored.close)
        api = Api(restored.address)
        self.assertEqual((api("GET", "/subjects"), api.register("kept", numbered(0))), (["kept"], kept))
        self.assertGreater(api.register("new", numbered(99)), max(lost))
        self.assertEqual(api("GET", f"/schemas/ids/{lost[0]}"), 40403)
        api("PUT", "/mode?force=true", mode="IMPORT")
        self.assertEqual(api.register("lost-1", numbered(1), id=lost[0]), lost[0])
        self.assertEqual(api("GET", f"/schemas/ids/{lost[0]}")["schema"], numbered(1))
