"""The scripts that start and replace the jobs of jobs.sql."""

import re
from collections.abc import Iterable
from pathlib import Path

FIRST_JOBS = ("totals", "shelves", "hops", "visits", "prompt", "unpaid", "largest", "newcomers", "located")  # The last release can run these.
LATER_JOBS = ("beats", "picked", "bars", "balances")
EDITED_JOBS = ("totals", "hops", "visits", "prompt", *LATER_JOBS)  # Each edition has another query for these.
FORMATS = ("json", "avro-confluent", "protobuf")


def script(jobs: Iterable[str], edition: int, standbys: int) -> str:
    """All settings and tables, and these jobs' queries."""
    text = Path(__file__).with_name("jobs.sql").read_text().format(edition=edition, format=FORMATS[edition % 3], standbys=standbys)
    others = "|".join(set(FIRST_JOBS + LATER_JOBS) - set(jobs))
    return re.sub(rf"INSERT INTO ({others}) [^;]*;", "", text)
