"""What docs/schemas.md promises when things fail. Every request goes to a node that is drawn at random."""

import json
import time

from .stories import FAULTS, Stories


class Registry(Stories):
    def is_served(self, id_: int, schema: str) -> bool:
        found = self.ask(f"/schemas/ids/{id_}")
        return bool(found) and json.loads(found["schema"]) == json.loads(schema)

    def evolve(self, name: str) -> None:
        """Each version has one more field."""
        for version in range(1, 6):
            schema = json.dumps({"type": "record", "name": name.replace("-", "_"), "fields": [{"name": f"f{n}", "type": "long", "default": 0} for n in range(version)]})
            id_ = self.ask(f"/subjects/{name}/versions", {"schema": schema})["id"]
            latest = self.ask(f"/subjects/{name}/versions/latest")
            self.check("any node's next answer reflects a change, which was made once", latest and (latest["id"], latest["version"]) == (id_, version), (name, id_, version, latest))
            self.check("no node denies a schema that exists", self.is_served(id_, schema), (id_, schema))
            self.check("no id is given to two schemas", self.schemas.setdefault(id_, schema) == schema, (id_, schema))
            time.sleep(0.2)

    def test_every_node_reflects_every_change_that_was_answered(self) -> None:
        self.schemas: dict[int, str] = {}
        self.tell([self.evolve] * 12, FAULTS)
        self.crash_and_read_again()
        for id_, schema in self.schemas.items():
            self.check("a schema outlasts a crash of all nodes", self.is_served(id_, schema), (id_, schema))
        self.conclude(promises=4)
