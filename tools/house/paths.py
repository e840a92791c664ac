"""How each path of the old tree is spelled in the new one, and what must be visible for that."""

import re
from collections import defaultdict

from layout import Layout, rank
from rust import Leaf, Module, Name

# It keeps all its exports, from whichever crate they now come.
FACADE = "tagline_stream"
PUBLIC, IN_CRATE = "pub ", "pub(crate) "


def is_within(name: Name, module: Name) -> bool:
    return name[: len(module)] == module


class Paths:
    """All names in its fields are the new ones."""

    def __init__(self, layout: Layout, moved: set[str]) -> None:
        self.workspace, self.new, self.moved = layout.workspace, layout.name, moved
        self.exporters: dict[Name, set[Name]] = defaultdict(set)
        self.root_exports: dict[Name, list[Name]] = defaultdict(list)
        self.needs: dict[Name, str] = {}
        crossing = set()
        for module in self.workspace.modules.values():
            for visibility, old in self.exports(module):
                if stays := self.stays_exported(module.name, old):
                    self.exporters[self.new(old)].add(self.new(module.name))
                leaves = not stays or self.new(old)[0] != self.new(module.name)[0]
                if visibility == PUBLIC and old[0] == module.name[0] and leaves:
                    crossing.add(self.new(old))
        for name in sorted(crossing):
            if len(name) > 2 and name[:1] not in self.exporters[name]:
                self.root_exports[name[:1]].append(self.spell(name[:1], name))
                self.exporters[name].add(name[:1])

    def exports(self, module: Module) -> list[tuple[str, Name]]:
        """What a module of the old tree re-exports."""
        found: list[tuple[str, Name]] = []
        for use in (it for it in module.uses if it.visibility):
            for leaf in use.leaves:
                steps = self.workspace.resolve(module.name, leaf.path)
                if leaf.name == "*" and steps and steps[-1] in self.workspace.modules:
                    found += ((use.visibility, name) for name in self.public_names(steps[-1]) if self.stays_exported(steps[-1], name))
                elif len(steps) == len(leaf.path):
                    found.append((use.visibility, steps[-1]))
        return found

    def public_names(self, old: Name) -> list[Name]:
        module = self.workspace.modules[old]
        own = [(*old, name) for name, it in (module.items | module.children).items() if it["vis"] == PUBLIC]
        return own + [name for visibility, name in self.exports(module) if visibility == PUBLIC]

    def stays_exported(self, module: Name, old: Name) -> bool:
        if self.new(module)[0] == FACADE or is_within(self.new(old), self.new(module)):
            return True
        is_borrowed = not is_within(old, module) and old[-1] not in self.moved
        return is_borrowed and rank(self.new(old)) >= rank(self.new(module))

    def expose(self, user: Name, name: Name) -> None:
        if user[0] != name[0]:
            self.needs[name] = PUBLIC
        elif not is_within(user, name[:-1]):
            self.needs.setdefault(name, IN_CRATE)

    def spell(self, user: Name, name: Name, is_code: bool = True) -> Name:
        """The shortest path to a definition, by way of re-exports only from outside their folders."""
        exporters = [it for it in self.exporters[name] if it[0] == name[0] and not is_within(user, it)]
        home = min([name[:-1], *sorted(exporters)], key=len)
        path = (*home, name[-1])
        if is_code:
            for it in [name, *(home[:length] for length in range(2, len(home) + 1))]:
                self.expose(user, it)
        if path[0] != user[0]:
            return path
        if is_within(home, user):
            return path[len(user) :]
        if len(user) > 2 and is_within(path, user[:-1]):
            return ("super", *path[len(user) - 1 :])
        return ("crate", *path[1:])

    def still_leads(self, user: Name, scope: Name, word: str, step: Name, is_first: bool) -> bool:
        """Whether one segment of a path, from the old module `scope` to `step`, needs at most a new name."""
        here, there = self.new(scope), self.new(step)
        if word in ("crate", "super", "self"):
            return there == {"crate": here[:1], "super": here[:-1], "self": here}[word]
        if (word,) == step:
            return there[0] != user[0]
        if is_first:
            return there[:-1] == here or step[:-1] != scope
        if there[:-1] == here or here in self.exporters[there]:
            return True
        uses = self.workspace.modules[scope].uses
        is_imported = any(leaf.name == word for use in uses if not use.visibility for leaf in use.leaves)
        return is_imported and is_within(user, here) and there[0] == here[0]

    def rewrite(self, scope: Name, path: Name, is_code: bool = True) -> Name:
        steps, user = self.workspace.resolve(scope, path), self.new(scope)
        links = list(zip([scope, *steps], path, steps, strict=False))
        if not all(self.still_leads(user, *link, number == 0) for number, link in enumerate(links)):
            return self.spell(user, self.new(steps[-1]), is_code) + path[len(steps) :]
        for step in steps[1:] if is_code else []:
            self.expose(user, self.new(step))
        return (*(self.new(step)[-1] if word == step[-1] else word for _, word, step in links), *path[len(steps) :])

    def lost_from_glob(self, module: Module, leaf: Leaf) -> list[Leaf]:
        """The names that a test has from a `*`, and that go to another crate."""
        source, modules, look_up = leaf.path[:-1], self.workspace.modules, self.workspace.look_up
        if leaf.name != "*" or source not in modules:
            return []
        code = "".join(it.code for it in modules.values() if is_within(it.name, module.name))
        words = set(re.findall(r"(?<![.:\w])\w+", code))
        found = filter(None, (look_up(source, word, is_outside=True) for word in sorted(words)))
        names = [it for it in found if it not in modules and self.new(it)[0] != self.new(source)[0]]
        return [Leaf((*source, it[-1])) for it in names if look_up(module.name, it[-1]) == it]
