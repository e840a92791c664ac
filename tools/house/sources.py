"""Steps 2 and 3: moves the files, and rewrites their `mod` lines, imports, paths and type names."""

import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from layout import CRATES, FOLDERS, Layout, in_full, rank
from paths import IN_CRATE, PUBLIC, Paths
from rust import (
    USE,
    Edit,
    Leaf,
    Module,
    Name,
    edited,
    item_end,
    item_start,
    leaves,
    mask,
    module_of,
    spell_uses,
)

PATH = re.compile(r"(?<![\w$'])(?<!::)(?<![^.]\.)[A-Za-z_]\w*(?:::[A-Za-z_]\w*)*")
IN_COMMENT = re.compile(r"(?<=\]\()\w+(?:::\w+)*(?=\))|(?<=`)\w+(?:::\w+)*(?=`)|(?<!use )\btagline_\w+(?:::\w+)+")
DECLARATION = re.compile(r"^(?:pub\S* )?mod \w+;\n", re.MULTILINE)


def variants(code: str) -> set[int]:
    """Where enums declare their variants, which may be named like types."""
    found = set()
    for enum in re.finditer(r"\benum \w+[^{]*", code):
        depth = 0
        for it in re.compile(r"\w+|[][(){}]").finditer(code, enum.end(), item_end(code, enum.end())):
            depth += (it[0] in "[({") - (it[0] in "])}")
            if depth == 1:
                found.add(it.start())
    return found


def with_imports_grouped(text: str) -> str:
    """Gathers the private imports in three blocks: the standard library, other crates, and this one."""
    code = mask(text)
    uses = [it for it in USE.finditer(code) if not it["vis"] and item_start(text, it.start()) == it.start()]
    if not uses:
        return text
    local = {"crate", "super", "self", *re.findall(r"\bmod (\w+)", code)}
    blocks: list[list[tuple[str, Leaf]]] = [[], [], []]
    for leaf in (leaf for it in uses for leaf in leaves(it["tree"])):
        blocks[0 if leaf.path[0] == "std" else 2 if leaf.path[0] in local else 1].append(("", leaf))
    edits = [(it.start(), it.end() + 1, "") for it in uses[1:]]
    grouped = "".join(f"{spell_uses(block)}\n\n" for block in blocks)
    return edited(text, [(uses[0].start(), uses[0].end() + 1, grouped), *edits])


class Rewriter:
    def __init__(self, layout: Layout, moved: set[str]) -> None:
        self.layout, self.workspace, self.new = layout, layout.workspace, layout.name
        self.paths = Paths(layout, moved)
        self.edits: dict[Path, list[Edit]] = defaultdict(list)
        self.declarations: dict[Name, list[str]] = defaultdict(list)
        self.with_new_imports: set[Path] = set()
        self.upwards: set[str] = set()

    def has_new_parent(self, module: Module) -> bool:
        return len(module.name) > 1 and self.new(module.name[:-1]) != self.new(module.name)[:-1]

    def points_up(self, module: Module, old: Name) -> bool:
        return rank(self.new(old)) < rank(self.new(module.name)) and "tests" not in module.name

    def check_direction(self, module: Module, old: Name) -> None:
        if self.points_up(module, old):
            self.upwards.add(f"{module.file} ({self.new(module.name)[0]}) uses {'::'.join(old)} ({self.new(old)[0]})")

    def rewrite_import(self, module: Module, visibility: str, leaf: Leaf, body: str) -> tuple[str, Leaf] | None:
        steps = self.workspace.resolve(module.name, leaf.path)
        if not steps:
            return visibility, leaf
        old, new = steps[-1], self.new(steps[-1])
        is_whole = len(steps) == len(leaf.path)
        is_dropped = bool(visibility) and not self.paths.stays_exported(module.name, old)
        is_used = re.search(rf"(?<![.\w])(?<!::){re.escape(leaf.name)}\b", body)
        if (is_dropped or self.points_up(module, old)) and (not is_used or leaf.name == "*"):
            return None
        if is_whole and not leaf.alias and (len(new) == 1 or new[:-1] == self.new(module.name)):
            return None
        self.check_direction(module, old)
        if visibility:
            visibility = visibility.replace("super", "crate") if self.has_new_parent(module) else visibility
            visibility = "" if is_dropped else PUBLIC if self.paths.needs.get(new) == PUBLIC else visibility
        return visibility, Leaf(self.paths.rewrite(module.name, leaf.path), "" if leaf.alias == new[-1] else leaf.alias)

    def rewrite_code(self, module: Module) -> None:
        text, edits = self.workspace.texts[module.file], self.edits[module.file]
        body = edited(module.code, [(it.start, it.end, " " * (it.end - it.start)) for it in module.uses])
        body = re.sub(r"pub\([^)]*\)", lambda it: " " * len(it[0]), body)
        for use in module.uses:
            spelled_out = [it for leaf in use.leaves for it in (leaf, *self.paths.lost_from_glob(module, leaf))]
            imports = list(filter(None, (self.rewrite_import(module, use.visibility, it, body) for it in spelled_out)))
            if imports != [(use.visibility, leaf) for leaf in use.leaves]:
                start = item_start(text, use.start)
                lines = (f"{text[start : use.start]}{line}\n" for line in spell_uses(imports).splitlines())
                edits.append((start, use.end + 1, "".join(lines)))
                self.with_new_imports.add(module.file)

        for it in re.finditer(r"^impl(?:<.*?>)? (\w+)\b(?!.* for )", body, re.MULTILINE):
            owner = self.workspace.look_up(module.name, it[1])
            if owner and self.new(owner)[0] != self.new(module.name)[0]:
                self.upwards.add(f"{module.file} has methods of {it[1]} ({self.new(owner)[0]})")

        definitions, skipped = {it.start("name") for it in module.items.values()}, variants(body)
        skipped |= {it.start(1) for it in re.finditer(r"(?:type |<|, )(\w+)(?: = |;)", body)} - definitions
        for it in PATH.finditer(body):
            path = tuple(it[0].split("::"))
            if it.start() in skipped or (len(path) == 1 and not it[0][0].isupper()):
                continue
            if steps := self.workspace.resolve(module.name, path):
                self.check_direction(module, steps[-1])
                edits.append((*it.span(), "::".join(self.paths.rewrite(module.name, path))))

    def rewrite_comments(self, file: Path) -> None:
        text, scope = self.workspace.texts[file], module_of(file)
        outside = next(name for name in self.workspace.modules if rank(name) < 0)
        for comment in re.finditer(r"^ *//.*", text, re.MULTILINE):
            for it in IN_COMMENT.finditer(text, *comment.span()):
                path = tuple(it[0].split("::"))
                if len(path) > 1 or it[0][0].isupper() or text[it.start() - 2] in "[]":
                    new = self.paths.rewrite(outside if it[0].startswith("tagline_") else scope, path, is_code=False)
                    self.edits[file].append((*it.span(), "::".join(new)))
            if use := re.compile(r"(//[/!] (?:# )?)use (tagline_.*);").search(text, *comment.span()):
                imports = [("", Leaf(self.paths.rewrite(outside, it.path), it.alias)) for it in leaves(use[2])]
                if [leaf for _, leaf in imports] != list(leaves(use[2])):
                    lines = re.sub(r"\{([\w*]+)\}", r"\1", spell_uses(imports)).splitlines()
                    self.edits[file].append((*use.span(), "\n".join(use[1] + line for line in lines)))

    def visibility(self, new: Name, old: str | None) -> str:
        return PUBLIC if old == PUBLIC else self.paths.needs.get(new, old or "")

    def rewrite_declarations(self, module: Module) -> None:
        text, edits, here = self.workspace.texts[module.file], self.edits[module.file], self.new(module.name)
        widened = {it.start(): (it.end(), IN_CRATE) for it in re.finditer(r"pub\((super|in .*?)\) (?!use)", module.code)}
        widened = widened if self.has_new_parent(module) else {}
        for name, it in [*module.items.items(), *module.children.items()]:
            new, old = self.new((*module.name, name)), it["vis"] or ""
            visibility = self.visibility(new, old)
            if old and visibility == IN_CRATE:
                visibility = widened.get(it.end("indent"), (0, old))[1]
            if it["kind"] == "mod" and new[:-1] != here:
                start = item_start(text, it.start())
                edits.append((start, it.end() + 2, ""))
                widened.pop(it.end("indent"), None)
                self.declarations[new[:-1]].append(f"{text[start : it.start()]}{visibility}mod {new[-1]};\n")
                continue
            widened[it.end("indent")] = (it.end("indent") + len(old), visibility)
            if it["kind"] == "mod":
                edits.append((*it.span("name"), new[-1]))
        edits += ((start, end, visibility) for start, (end, visibility) in widened.items())

    def new_folders(self) -> dict[Path, str]:
        """The files of the modules that have children, and that no old file becomes."""
        present, texts = {self.new(name) for name in self.workspace.modules}, {}
        for name in sorted({it[:length] for it in present for length in range(1, len(it))} - present):
            short = "/".join(name).removeprefix("tagline_")
            if len(name) == 1:
                texts[Path(in_full(f"{short}/lib"))] = f"//! {CRATES[short][1]}.\n\n"
            else:
                texts[Path(in_full(f"{short}/mod"))] = f"//! {FOLDERS[short]}\n\n"
                self.declarations[name[:-1]].append(f"{self.visibility(name, '')}mod {name[-1]};\n")
        return texts

    def completed(self, name: Name, text: str) -> str:
        """A new module's text, with the children and the exports that it gains."""
        exports = spell_uses([(PUBLIC, Leaf(path)) for path in self.paths.root_exports[name]])
        if not exports and not self.declarations[name]:
            return text
        at = max((it.end() for it in DECLARATION.finditer(text)), default=text.index("\n\n") + 2)
        return f"{text[:at]}{''.join(self.declarations[name])}\n{exports}\n{text[at:]}"

    def run(self) -> dict[Path, Path]:
        """Returns where each file has gone."""
        # The first round finds what must be public, which decides how the second spells re-exports.
        for _ in range(2):
            self.edits.clear()
            for module in self.workspace.modules.values():
                self.rewrite_code(module)
        if self.upwards:
            sys.exit("\n".join([*sorted(self.upwards), "These cannot cross the new borders of crates. See the README."]))
        for module in self.workspace.modules.values():
            self.rewrite_declarations(module)
        files = {old: self.layout.file(old) for old in Path("crates").rglob("*") if old.is_file()}
        if len(set(files.values())) < len(files):
            sys.exit(f"Two files would become {max(files.values(), key=list(files.values()).count)}.")
        texts = {file: self.completed(module_of(file), text) for file, text in self.new_folders().items()}
        for old, text in self.workspace.texts.items():
            self.rewrite_comments(old)
            new = edited(text, [it for it in self.edits[old] if text[it[0] : it[1]] != it[2]])
            new = self.completed(self.new(module_of(old)), new)
            texts[files.get(old, old)] = with_imports_grouped(new) if old in self.with_new_imports else new

        contents = {new: old.read_bytes() for old, new in files.items() if old != new}
        contents |= {new: text.encode() for new, text in texts.items()}
        moves = {old: new for old, new in files.items() if old != new}
        for old in moves:
            old.unlink()
        for file, content in contents.items():
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(content)
        subprocess.run(["find", "crates", "-type", "d", "-empty", "-delete"], check=True)
        return moves
