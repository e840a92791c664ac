"""Step 1: moves the definitions that would point upwards once the crates are split."""

import re
import textwrap
from pathlib import Path

from layout import in_full
from rust import (
    USE,
    Leaf,
    Workspace,
    edited,
    item_end,
    item_start,
    mask,
    module_of,
    spell_uses,
)

# The file, the file to go to, and the definitions, which take their `impl` blocks along.
MOVES = [
    ("log/store/interface", "log/position", "LogEnd Committed Checkpoint"),
    ("log/store/interface", "log/cluster", "Identity"),
    ("log/store/inspect", "log/cluster", "FolderState"),
    ("log/peer_processes", "log/cluster", "ProcessId"),
    ("log/node/envelope", "log/protocol", "Route"),
    ("log/net/guard", "log/net/connections", "ADMISSION_TIME"),
    ("log/net/handshake", "log/net/starting", "ACCEPT_PAUSE MAX_CALLERS serve_while_starting answer"),
    ("control/controller/mod", "control/protocol", "SLOW_BEAT"),
    ("control/retention/sizes", "control/protocol", "SizeReport StreamSize"),
    ("stream/time", "stream/encoding", "Time"),
    ("stream/schema/facts", "stream/schema/binding", "event_codecs"),
    ("stream/program/mod", "stream/program/watchdog", "runtime"),
]

# The first comment of each file that these moves create.
NEW_FILES = {
    "log/net/starting": "What a node answers on its port before it has opened its store.",
}
HEADER = r"\A((?://!.*\n)+\n)"


def substitute(short: str, pattern: str, new: str) -> None:
    file = Path(in_full(short))
    text, count = re.subn(pattern, new, file.read_text())
    if not count:
        print(f"skipped, since it is gone: {pattern} in {short}")
    file.write_text(text)


def make_free(short: str, owner: str, method: str, changes: dict[str, str]) -> None:
    """Turns a method into a function after its `impl`, since it will not be in its type's crate."""
    file = Path(in_full(short))
    text = file.read_text()
    code = mask(text)
    for block in re.finditer(rf"^impl(<.*>)? {owner}\b.*\{{", code, re.MULTILINE):
        block_end = item_end(code, block.start())
        if found := re.compile(rf"fn {method}\b").search(code, block.start(), block_end):
            start, end = item_start(text, found.start()), item_end(code, found.start())
            function = textwrap.dedent(text[start:end])
            for old, new in changes.items():
                function = re.sub(old, new, function)
            rest = text[block.start() : start] + text[end:block_end] + "\n\n"
            rest = rest if re.search(r"\b(fn|const)\b", mask(rest)) else ""
            file.write_text(text[: block.start()] + rest + function + text[block_end:])
            return
    print(f"skipped, since it is gone: {owner}::{method} in {short}")


def add_imports(text: str, imports: list[tuple[str, Leaf]]) -> str:
    code = mask(text)
    uses = (it.start() for it in USE.finditer(code) if code[it.start() - 1] == "\n")
    at = next(uses, text.index("\n\n") + 2)
    return f"{text[:at]}{spell_uses(imports)}\n{text[at:]}"


def move(workspace: Workspace, source: Path, target: Path, names: list[str]) -> None:
    """Leaves an import in each definition's place, so that every path to it still resolves."""
    module, goal, text = workspace.modules[module_of(source)], module_of(target), workspace.texts[source]
    for name in set(names) - set(module.items):
        print(f"skipped, since it is gone: {name} in {source}")
    if not (names := [name for name in names if name in module.items]):
        return
    impls = re.finditer(rf"^impl(<.*?>)? (.* for )?({'|'.join(names)})\b(?!.* for )", module.code, re.MULTILINE)
    starts = sorted(it.start() for it in [*impls, *(module.items[name] for name in names)])
    spans = [(item_start(text, at), item_end(module.code, at)) for at in starts]
    moved = "".join(f"\n{text[start:end]}\n" for start, end in spans)

    imports = []
    foreign = {leaf.name: leaf for use in module.uses for leaf in use.leaves}
    present = {leaf.name for use in workspace.modules[goal].uses for leaf in use.leaves}
    words = set(re.findall(r"(?<![.:\w])(?:[A-Z]\w*|\w+(?=\(|::))", re.sub(r"fn \w+", "", mask(moved))))
    for word in sorted(words - {*names, *present, *workspace.modules[goal].items}):
        if found := workspace.look_up(module.name, word):
            imports.append(("", Leaf(("crate", *found[1:]) if found[0] == goal[0] else found)))
        elif word in foreign:
            imports.append(("", foreign[word]))

    left = [(module.items[name]["vis"] or "", Leaf(("crate", *goal[1:], name))) for name in names]
    source.write_text(add_imports(edited(text, [(start, end, "") for start, end in spans]), left))
    before, tests, after = workspace.texts[target].partition("\n#[cfg(test)]\nmod tests {")
    target.write_text(add_imports(before + moved + tests + after, imports))
    workspace.reload(source, target)


def run() -> set[str]:
    """Returns the names that have moved."""
    for short, comment in NEW_FILES.items():
        Path(in_full(short)).write_text(f"//! {comment}\n")
        folder, _, name = short.rpartition("/")
        substitute(f"{folder}/mod", HEADER, rf"\1mod {name};\n")

    make_free("log/net/handshake", "Introduction", "serve", {"fn serve": "fn serve_while_starting", "Self": "Introduction"})
    substitute("log/net/mod", "pub use socket::", "pub use starting::serve_while_starting;\npub use socket::")
    substitute("tagline/commands/startup", r"Introduction::serve\b", "tagline_log::serve_while_starting")
    signature = "new_row<'a, K: Key, A: Data + Default>(rows: &'a mut FurtherRows<K, A>"
    make_free("stream/flow/window", "FurtherRows", "new_row", {r"new_row\(&mut self": signature, "self": "rows", "&mut A": "&'a mut A"})
    substitute("stream/flow/window", r"further\.new_row\(", "new_row(&mut further, ")
    for method in ("complete", "note_call"):
        make_free("log/replica/intake", "Intake", method, {"&mut self": "intake: &mut Intake", "self": "intake"})
        substitute("log/replica/leader", rf"(\w+\.intake)\.{method}\(", rf"intake::{method}(&mut \1, ")
    substitute("log/replica/leader", HEADER, r"\1use super::intake;\n")
    substitute("log/store/engine", r"(/// # use tagline_log::\{ClusterIdentity, )", r"\1Identity, ")

    workspace = Workspace()
    for source, target, names in MOVES:
        move(workspace, Path(in_full(source)), Path(in_full(target)), names.split())
    return {name for _, _, names in MOVES for name in names.split()}
