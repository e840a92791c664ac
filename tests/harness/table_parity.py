"""For tests that lose a record by damaging it. If the record has been moved into a table, the table's parity would mend it."""

import os
from pathlib import Path

PAGE_BYTES = 4096
# A page ends with its label and two checksums. A table's other pages have the label zero.
LABEL = slice(-16, -8)
PARITY_LABELS = (1, 2)


def spoil_parity(path: Path) -> None:
    """Damages the parity pages of a node's file, if it is a table. That costs no further record."""
    if path.suffix != ".table":
        return
    with path.open("r+b") as file:
        data = file.read()
        for start in range(0, len(data), PAGE_BYTES):
            if int.from_bytes(data[start:start + PAGE_BYTES][LABEL], "little") in PARITY_LABELS:
                os.pwrite(file.fileno(), b"spoilt parity", start)
