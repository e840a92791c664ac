"""Step 4: whatever names a path, a crate or a type outside the code: documents, scripts and recorded formats."""

import re
import shutil
import subprocess
from collections import defaultdict
from pathlib import Path

from layout import CHECK, CRATES, ORDER, Layout
from paths import Paths
from rust import Name, item_end

FORMATS = Path("crates/tagline/tests/format")

# The new end of shapes.rs. An alias may now be in another crate than the types that mention it.
SHAPES = """\
/// A line for each encoded type, without the fields and variants that later formats have added, and
/// for each alias that one of them mentions.
pub fn shapes(format: u32) -> impl Iterator<Item = String> {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let items_of = |name| items(&crates.join(name).join("src")).into_iter().map(move |it| (name, it));
    let items = Vec::from_iter(CRATES.into_iter().flat_map(items_of));
    let shapes = Vec::from_iter(items.iter().filter_map(|(name, it)| Some(format!("{name}: {}", shape(it, format)?))));
    let words = BTreeSet::from_iter(shapes.iter().flat_map(|it| it.split(|c: char| !c.is_alphanumeric())));
    let aliases = items.iter().filter_map(|(name, item)| match item {
        Item::Type(it) if words.contains(&*it.ident.to_string()) => {
            Some(format!("{name}: {} is {}", it.ident, spell(&it.ty)))
        }
        _ => None,
    });
    Vec::from_iter(aliases).into_iter().chain(shapes)
}
"""


def renamed_shape(line: str, paths: Paths) -> str:
    """A line of a recorded format, with only its crate and the names of its types changed."""
    crate, _, shape = line.partition(": ")
    name, *words = re.findall(r"\w+", re.sub(r"#\[.*?\]| is ", " ", shape))

    def likeness(scope: Name) -> int:
        module = paths.workspace.modules[scope]
        start = module.items[name].start()
        declared = set(re.findall(r"\w+", module.code[start : item_end(module.code, start)]))
        return 1000 * len(declared & set(words)) - len(declared)

    modules = paths.workspace.modules.items()
    scope = max((key for key, it in modules if key[0] == f"tagline_{crate}" and name in it.items), key=likeness)

    def renamed(it: re.Match[str]) -> str:
        return "::".join(paths.rewrite(scope, tuple(it["type"].split("::")))) if it["type"] else it[0]

    shape = re.sub(r" [=|] (#\[.*?\])*\w+|#\[.*?\]|\w+: |(?P<type>(\w+::)*[A-Z]\w*)|\w+", renamed, shape)
    return f"{paths.new(scope)[0].removeprefix('tagline_')}: {shape}\n"


def update_formats(paths: Paths) -> None:
    for record in FORMATS.glob("*.txt"):
        record.write_text("".join(sorted(renamed_shape(it, paths) for it in record.read_text().splitlines())))

    def with_new_crates(it: re.Match[str]) -> str:
        names = sorted({*re.findall(r"\w+", it[1]), *CRATES} - {"control"})
        return f"const CRATES: [&str; {len(names)}] = {names}".replace("'", '"')

    shapes = FORMATS / "shapes.rs"
    text = re.sub(r"const CRATES: .*? =\s+\[([^]]*)\]", with_new_crates, shapes.read_text())
    shapes.write_text(text[: text.index("/// A crate's encoded types")] + SHAPES)


class Mentions:
    """A short mention is changed only if it can mean just one thing."""

    def __init__(self, layout: Layout, moves: dict[Path, Path]) -> None:
        self.layout, self.moves = layout, moves
        self.meanings: dict[Name, set[Name]] = defaultdict(set)
        for module in layout.workspace.modules.values():
            for word in module.items:
                old = (*module.name, word)
                for length in (1, 2):
                    self.meanings[old[-length:]].add(layout.name(old)[-length:])
            for variant in re.findall(r"\b[A-Z]\w*::([A-Z]\w*)", module.code):
                self.meanings[(variant,)].add((variant,))

    def path(self, it: re.Match[str]) -> str:
        if it[0].endswith(".rs"):
            files = [file for file in self.layout.workspace.texts if f"/{file}".endswith(f"/{it[0]}")]
            if len(files) != 1 or files[0] not in self.moves:
                return it[0]
            old, new = files[0], self.moves[files[0]]
            left_out = min(len(old.parts) - len(Path(it[0]).parts), 3 if old.parts[1] == new.parts[1] else 1)
            return new.name if it[0] == old.name else "/".join(new.parts[left_out:])
        if it[0] == "crates/control":
            return "crates/controller"
        return self.layout.by_table(Path(it[0]) / "_").parent.as_posix()

    def name(self, it: re.Match[str]) -> str:
        meanings = self.meanings[tuple(it[0].split("::"))]
        return "::".join(*meanings) if len(meanings) == 1 else it[0]

    def package(self, it: re.Match[str]) -> str:
        """`-p` of a command that goes on to name a test or an example."""
        found = [*Path("crates").glob(f"*/tests/{it[1]}"), *Path("crates").glob(f"*/[te]*/{it[1]}.rs")]
        return f"-p tagline-{found[0].parts[1]}" if len(found) == 1 else it[0]

    def run(self) -> None:
        listing = subprocess.check_output(["git", "grep", "-Il", "--untracked", "", "--", ":!tools/house"], text=True)
        for file in map(Path, listing.splitlines()):
            text = old = file.read_bytes().decode(errors="surrogateescape")
            text = re.sub(r"\b\w[\w/]*\.rs\b|\bcrates(/\w+)+", self.path, text)
            text = re.sub(r"-p tagline-(?:log|control)(?=[^`\n]*? --(?:test|example) (\w+))", self.package, text)
            text = text.replace("tagline_log=debug", "tagline_node=debug")
            if file.suffix == ".md" and file.parts[0] != "bench":
                text = re.sub(r"\b[a-z_]+::\w+|(?<=`)[A-Z]\w+(?=`|::)", self.name, text)
            if text != old:
                file.write_bytes(text.encode(errors="surrogateescape"))


def update_table_of_crates() -> None:
    page = Path("docs/architecture.md")
    text = page.read_text()
    remains = {
        "stream": "| `stream` | All that a job's author imports, and a job's command line. Knows nothing of billing. |\n{}",
        "control": "{}",
        "log": "{}| `log` | The log's types, wire protocol and client. Knows nothing of jobs or Kafka. |\n",
    }
    for old, rows in remains.items():
        new = "".join(f"| `{it}` | {CRATES[it][1]}. |\n" for it in ORDER if it in CRATES and CRATES[it][0] == old)
        text = re.sub(rf"(?m)^\| `{old}` \|.*\n", rows.format(new), text, count=1)
    page.write_text(text)


def add_check_of_imports() -> None:
    shutil.copy(CHECK, ".ci")
    run = Path(".ci/run")
    run.write_text(re.sub(r"( *)step .ci/lint-python\n", r"\g<0>\1step .ci/check-imports\n", run.read_text()))
