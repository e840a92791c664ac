"""Enough of Rust's modules, imports and items to tell which definition a path in this workspace names."""

from __future__ import annotations

import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

Name = tuple[str, ...]
Edit = tuple[int, int, str]

OPAQUE = re.compile(
    r"""//[^\n]*|/\*.*?\*/|\bb?r(#*)".*?"\1|"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.[^']*)'""", re.DOTALL
)
VISIBILITY = r"(?P<vis>pub(?:\([^)]*\))? )?"
ITEM = re.compile(
    rf"^(?P<indent> *){VISIBILITY}(?:(?:async|unsafe|const) )*"
    r"(?P<kind>struct|enum|trait|type|fn|const|static|mod) (?P<name>\w+)",
    re.MULTILINE,
)
USE = re.compile(rf"(?<![\w)]){VISIBILITY}\buse (?P<tree>[^;]+);")


def mask(text: str) -> str:
    """The text with its comments and literals blanked, and everything else in its place."""

    def blank(it: re.Match[str]) -> str:
        is_serde_path = text.endswith("with = ", 0, it.start())
        return it[0] if is_serde_path else re.sub(r"[^\n]", " ", it[0])

    return OPAQUE.sub(blank, text)


def item_end(code: str, start: int) -> int:
    """Where the item or block that begins at `start` of masked code ends."""
    depth = 0
    for it in re.compile(r"[][(){};]").finditer(code, start):
        depth += (it[0] in "[({") - (it[0] in "])}")
        if depth == 0 and it[0] in ";}":
            return it.end() + code.startswith(";", it.end())
    raise ValueError(f"no end to {code[start : start + 60]!r}")


def item_start(text: str, start: int) -> int:
    """Where the comments and attributes above the line at `start` begin."""
    start = text.rfind("\n", 0, start) + 1
    while start and re.match(r" *(///|// |#\[)", text[(above := text.rfind("\n", 0, start - 1) + 1) : start]):
        start = above
    return start


def edited(text: str, edits: list[Edit]) -> str:
    for start, end, new in sorted(set(edits), reverse=True):
        text = text[:start] + new + text[end:]
    return text


@dataclass(frozen=True)
class Leaf:
    """One name that a `use` imports."""

    path: Name
    alias: str = ""

    @property
    def name(self) -> str:
        return self.alias or self.path[-1]


def leaves(tree: str) -> Iterator[Leaf]:
    stack: list[Name] = [()]
    words: list[str] = []
    for token in re.findall(r"\w+|[{},*]", tree + ","):
        if token == "{":
            stack.append((*stack[-1], *words))
        elif token in ",}":
            alias = words[-1] if "as" in words else ""
            if words := words[:-2] if alias else words:
                yield Leaf(stack[-1] if words == ["self"] else (*stack[-1], *words), alias)
            if token == "}":
                stack.pop()
        else:
            words.append(token)
            continue
        words = []


def spell_uses(imports: list[tuple[str, Leaf]]) -> str:
    """One `use` for each visibility and module."""
    groups: dict[tuple[str, Name], list[str]] = {}
    parents = {(visibility, leaf.path[:-1]) for visibility, leaf in imports}
    for visibility, leaf in dict.fromkeys(imports):
        path = (*leaf.path, "self") if (visibility, leaf.path) in parents else leaf.path
        groups.setdefault((visibility, path[:-1]), []).append(path[-1] + (leaf.alias and f" as {leaf.alias}"))
    return "\n".join(
        f"{visibility}use {'::'.join((*parent, '{' + ', '.join(names) + '}'))};"
        for (visibility, parent), names in groups.items()
    )


@dataclass
class Use:
    start: int
    end: int
    visibility: str
    leaves: list[Leaf]


@dataclass
class Module:
    """A file or an inline module. Its `code` is the file's, masked, with all that is not its own blanked."""

    name: Name
    file: Path
    code: str
    span: range
    items: dict[str, re.Match[str]] = field(default_factory=dict)
    children: dict[str, re.Match[str]] = field(default_factory=dict)
    uses: list[Use] = field(default_factory=list)


def module_of(file: Path) -> Name:
    """A library's root is named as others import it, and any other root by its path."""
    parts = file.with_suffix("").parts
    if parts[0] != "crates" or len(parts) < 4 or parts[3] == "bin":
        return (str(file),)
    root, rest = (f"tagline_{parts[1]}", parts[3:]) if parts[2] == "src" else ("/".join(parts[:4]), parts[4:])
    return (root, *(rest[:-1] if rest and rest[-1] in ("mod", "lib", "main") else rest))


def source_files() -> list[Path]:
    return sorted([*Path("crates").rglob("*.rs"), *Path("examples").glob("*.rs"), *Path("audit").glob("*.rs")])


class Workspace:
    """Every module under the current directory."""

    def __init__(self) -> None:
        self.texts: dict[Path, str] = {}
        self.modules: dict[Name, Module] = {}
        self.found: dict[tuple[Name, str, bool, bool], Name | None] = {}
        self.reload(*source_files())

    def reload(self, *files: Path) -> None:
        self.found.clear()
        for file in files:
            text = self.texts[file] = file.read_text()
            self.read(Module(module_of(file), file, mask(text), range(len(text))))

    def read(self, module: Module, indent: str = "") -> None:
        self.modules[module.name] = module
        at = 0
        while it := ITEM.search(module.code, at):
            code, at = module.code, item_end(module.code, it.end())
            if it["indent"] != indent:
                continue
            (module.children if it["kind"] == "mod" else module.items)[it["name"]] = it
            if it["kind"] == "mod" and code[at - 1] == "}":
                body = range(it.end() + 2, at - 1)
                inner = " " * body.start + code[body.start : body.stop]
                self.read(Module((*module.name, it["name"]), module.file, inner, body), indent + "    ")
                module.code = code[: body.start] + " " * len(body) + code[body.stop :]
        module.uses = [Use(*it.span(), it["vis"] or "", list(leaves(it["tree"]))) for it in USE.finditer(module.code)]

    def look_up(self, scope: Name, word: str, is_last: bool = True, is_outside: bool = False) -> Name | None:
        """The definition that `word` means in a module, if it is one of this workspace's."""
        key = (scope, word, is_last, is_outside)
        if key not in self.found:
            self.found[key] = None
            self.found[key] = self.search(self.modules[scope], word, is_last, is_outside)
        return self.found[key]

    def search(self, module: Module, word: str, is_last: bool, is_outside: bool) -> Name | None:
        imports = [leaf for use in module.uses if use.visibility or not is_outside for leaf in use.leaves]
        # A function may be named like a module. The last segment of a path then means the function.
        is_module = word in module.children and not (is_last and any(leaf.name == word for leaf in imports))
        if is_module or (word in module.items and (is_last or word[0].isupper())):
            return (*module.name, word)
        for leaf in imports:
            if leaf.name == word:
                steps = self.resolve(module.name, leaf.path)
                return steps[-1] if len(steps) == len(leaf.path) else None
        for leaf in imports:
            if leaf.name == "*" and leaf.path[0] != word:
                steps = self.resolve(module.name, leaf.path[:-1])
                is_ours = steps and steps[-1] in self.modules
                if is_ours and (found := self.look_up(steps[-1], word, is_last, leaf.path[-2] not in ("super", "crate"))):
                    return found
        return None

    def resolve(self, scope: Name, path: Name) -> list[Name]:
        """What each segment of a path names, up to the first that is no module."""
        steps: list[Name] = []
        for number, word in enumerate(path):
            keywords = {"crate": scope[:1], "super": scope[:-1], "self": scope}
            if number == 0 and (word,) in self.modules:
                keywords[word] = (word,)
            found = keywords.get(word) or self.look_up(scope, word, number == len(path) - 1)
            if found is None or word == "*":
                break
            steps.append(scope := found)
            if found not in self.modules:
                break
        return steps
