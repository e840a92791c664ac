"""Gives each crate the dependencies that its sources now name."""

import re
import shutil
from collections import defaultdict
from pathlib import Path

from layout import CRATES, ORDER
from rust import Workspace

SECTIONS = re.compile(r"^\[(?:dev-)?dependencies\]\n((?:.+\n)*)\n?", re.MULTILINE)
SPLIT = {origin for origin, _ in CRATES.values()}


def package(line: str) -> str:
    return re.split(r"[ .]", line)[0]


def run() -> None:
    workspace = Workspace()
    named: dict[tuple[str, bool], set[str]] = defaultdict(set)
    for module in workspace.modules.values():
        crate, is_test = module.file.parts[1], "tests" in module.name or "src" not in module.file.parts
        named[crate, is_test] |= set(re.findall(r"(?<![:.\w])(\w+)::", module.code))
        # The examples in comments are tests too.
        named[crate, True] |= set(re.findall(r"(?<=[^(`\w])(tagline_\w+)::", workspace.texts[module.file]))

    old = {file.parent.name: file.read_text() for file in Path("crates").glob("*/Cargo.toml")}
    shutil.rmtree("crates/control")
    for crate in ORDER:
        origin, description = CRATES.get(crate, (crate, ""))
        text = old[origin].replace(f'name = "tagline-{origin}"', f'name = "tagline-{crate}"')
        if description:
            text = re.sub(r"description = .*", f'description = "{description}"', text)
        normal, development = [*(set(it.splitlines()) for it in SECTIONS.findall(text)), set()][:2]
        ours = {f"tagline-{it}.workspace = true" for it in [*ORDER, *SPLIT] if it != crate}
        for line in ours | (normal | development if origin in SPLIT else set()):
            normal.discard(line)
            development.discard(line)
            if (name := package(line).replace("-", "_")) in named[crate, False]:
                normal.add(line)
            elif name in named[crate, True]:
                development.add(line)
        sections = "".join(
            "\n".join([f"[{title}]", *sorted(lines, key=package), "\n"])
            for title, lines in (("dependencies", normal), ("dev-dependencies", development))
            if lines
        )
        Path(f"crates/{crate}/Cargo.toml").write_text(SECTIONS.sub("", text).replace("[lints]", sections + "[lints]"))

    root = Path("Cargo.toml")
    members = "".join(f'tagline-{it} = {{ path = "crates/{it}" }}\n' for it in sorted(ORDER) if it != "tagline")
    root.write_text(re.sub(r"(?m)(^tagline-.*\n)+", members, root.read_text()))
