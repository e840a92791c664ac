"""Widens what the compiler finds too private, and drops the imports that it finds unused, until it is content."""

import json
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

from paths import IN_CRATE, PUBLIC
from rust import (
    USE,
    VISIBILITY,
    Edit,
    edited,
    item_end,
    item_start,
    leaves,
    mask,
    source_files,
    spell_uses,
)

Json = dict[str, Any]

# What is asked only of public items. A crate is excused from these until its exports are narrowed.
LINTS_OF_EXPORTS = {
    "missing_docs",
    "clippy::len_without_is_empty",
    "clippy::new_without_default",
    "clippy::result_unit_err",
    "clippy::should_implement_trait",
}
DEFINITION = re.compile(rf" *{VISIBILITY}(?=(async|const|static|fn|struct|enum|trait|type|mod|use) )")


def crate_of(span: Json) -> str:
    return Path(span["file_name"]).parts[1]


class Round:
    """The edits that one run of the compiler calls for."""

    def __init__(self) -> None:
        self.texts = {file: file.read_text() for file in source_files()}
        self.edits: dict[Path, dict[int, Edit]] = defaultdict(dict)
        self.unused: dict[tuple[Path, int], set[str]] = defaultdict(set)
        self.excused: dict[Path, set[str]] = defaultdict(set)

    def place(self, span: Json) -> tuple[Path, int, int]:
        file = Path(span["file_name"])
        content = self.texts[file].encode()
        return file, len(content[: span["byte_start"]].decode()), len(content[: span["byte_end"]].decode())

    def widen(self, file: Path, end: int, old: str | None, user: str) -> None:
        new = IN_CRATE if file.parts[1] == user and old != IN_CRATE else PUBLIC
        if old != PUBLIC:
            self.edits[file][end] = (end - len(old or ""), end, new)

    def widen_at(self, spans: list[Json], user: str) -> None:
        for file, start, _ in (self.place(it) for it in spans if Path(it["file_name"]) in self.texts):
            code = mask(self.texts[file])
            # A trait's methods are as visible as the trait.
            traits = (it.start() for it in re.finditer(rf"(?m)^{VISIBILITY}trait ", code))
            start = next((at for at in traits if at < start < item_end(code, at)), start)
            if found := DEFINITION.match(code, code.rfind("\n", 0, start) + 1):
                self.widen(file, found.end(), found["vis"], user)

    def types(self, spelled: str) -> list[tuple[Path, re.Match[str]]]:
        path = spelled.split("<")[0].split("::")
        folder = f"crates/{path[0].removeprefix('tagline_')}/" if path[0].startswith("tagline_") else ""
        pattern = re.compile(rf"^{VISIBILITY}(?P<rest>struct|enum|trait) {path[-1]}\b", re.MULTILINE)
        files = (file for file, text in self.texts.items() if str(file).startswith(folder) and path[-1] in text)
        return [(file, it) for file in files if "src" in file.parts for it in pattern.finditer(self.texts[file])]

    def widen_fields(self, owner: str, names: list[str], user: str) -> None:
        """With no names, the fields of a tuple."""
        for file, found in self.types(owner):
            code = mask(self.texts[file])
            named = rf"\n    {VISIBILITY}(?=({'|'.join(names)}):)"
            is_tuple = code[(end := item_end(code, found.end())) - 1] == ";"
            if is_tuple == all(name.isdigit() for name in names):
                for it in re.compile(rf"(\(|, ){VISIBILITY}(?![^<]*>)" if is_tuple else named).finditer(code, found.end(), end):
                    self.widen(file, it.end(), it["vis"], user)

    def unlink(self, span: Json) -> None:
        """Turns a link in a comment, to what is now in a higher crate or private, into plain text."""
        file, start, end = self.place(span)
        for it in re.finditer(r"\[([^][]+)\](\([^)]*\))?", self.texts[file]):
            if it.start() <= start and end <= it.end():
                self.edits[file][it.end()] = (*it.span(), it[1])

    def handle(self, diagnostic: Json) -> None:
        code, message = (diagnostic["code"] or {}).get("code", ""), diagnostic["message"]
        primary = [it for it in diagnostic["spans"] if it["is_primary"]]
        others = [it for it in diagnostic["spans"] if not it["is_primary"]]
        notes = [it for child in diagnostic["children"] if child["level"] == "note" for it in child["spans"]]
        quoted, user = re.findall(r"`([^`]+)`", message), crate_of(primary[0])
        if code in ("E0616", "E0451"):
            self.widen_fields(quoted[-1], quoted[:-1], user)
        elif code in ("E0423", "E0532", "E0603") and "tuple struct" in message:
            file, start, end = self.place(primary[0])
            self.widen_fields(self.texts[file][start:end], [], user)
        elif code in ("E0603", "E0624"):
            self.widen_at(notes[:1] or others, user)
        elif code in ("private_interfaces", "private_bounds", "E0446"):
            self.widen_at(notes or others, "")
        elif re.fullmatch(r"(type|trait) `.*` is private", message):
            for file, found in self.types(quoted[0]):
                self.widen(file, found.start("rest"), found["vis"], user)
        elif code == "unused_imports":
            for file, start, end in map(self.place, primary):
                use = next(it for it in USE.finditer(mask(self.texts[file])) if end <= it.end())
                self.unused[file, use.start()].add(re.split(r"::| ", self.texts[file][start:end])[-1])
        elif code in LINTS_OF_EXPORTS:
            self.excused[Path(f"crates/{user}/src/lib.rs")].add(code)
        elif code.endswith("_intra_doc_links"):
            self.unlink(primary[0])
        elif code == "rustdoc::redundant_explicit_links":
            file, start, end = self.place(primary[0])
            self.edits[file][end] = (start - 1, end + 1, "")

    def tidy(self) -> None:
        for (file, start), names in self.unused.items():
            text = self.texts[file]
            use = next(USE.finditer(text, start))
            modules = re.findall(r"(\w+)::\{self\b", use["tree"]) if "self" in names else []
            kept = [(use["vis"] or "", it) for it in leaves(use["tree"]) if it.name not in {*names, *modules}]
            gone = (item_start(text, start), use.end() + 1, "")
            self.edits[file][use.end()] = (*use.span(), spell_uses(kept)) if kept else gone
        for file, lints in self.excused.items():
            at = self.texts[file].index("\n\n") + 2
            line = f'#![allow({", ".join(sorted(lints))}, reason = "much is public only for the crates above")]\n\n'
            self.edits[file][-1] = (at, at, line)


def satisfy(*command: str) -> None:
    while True:
        arguments = ["cargo", *command, "--workspace", "--keep-going", "--quiet", "--message-format=json"]
        run = subprocess.run(arguments, capture_output=True, text=True, check=False)
        messages = (json.loads(line).get("message") for line in run.stdout.splitlines())
        diagnostics = {it["rendered"]: it for it in messages if it and it["spans"]}
        print(f"cargo {command[0]}: {len(diagnostics)} diagnostics", flush=True)
        if not diagnostics and run.returncode == 0:
            return
        edits = Round()
        for diagnostic in diagnostics.values():
            edits.handle(diagnostic)
        # Beside an error, an import can seem unused and not be.
        if run.returncode == 0:
            edits.tidy()
        if not edits.edits:
            errors = [text for text, it in diagnostics.items() if it["level"] == "error"]
            sys.exit("".join([*(errors or diagnostics), run.stderr, "Mend these by hand, and go on with --resume."]))
        for file, changes in edits.edits.items():
            file.write_text(edited(edits.texts[file], list(changes.values())))
