"""The right results of billing and of jobs.sql, computed from what was sent."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

from .schemas import Fields
from .tellers import LIBRARIES
from .traffic import LAST_ID, Record

SPEND_FIELDS = ("bids", "impressions", "clicks", "spend")
# These depend on timing, or are prose. `opened` decides which rows of `picked` are in one of `bars`, and is judged by that.
UNFORESEEN = {"charges": ("seq", "total"), "rejects": ("error",), "entries": ("transaction",), "beats": ("opened",), "picked": ("opened", "edition")}


def latest(changes: Iterable[tuple[str | None, Fields | None]]) -> list[Fields]:
    """The rows of a table, from its keys and values in order."""
    return [value for value in dict(changes).values() if value]


def grouped(rows: Iterable[Fields], field: str) -> dict[Any, list[Fields]]:
    groups = defaultdict(list)
    for row in rows:
        groups[row[field]].append(row)
    return groups


def added_up(spend: Iterable[Fields]) -> list[Fields]:
    """One row for each advertiser and window."""
    sums: dict[tuple[str, int], Counter[str]] = defaultdict(Counter)
    for row in spend:
        sums[row["advertiser"], row["window_start"]].update({field: row.get(field, 0) for field in SPEND_FIELDS})
    return [{"advertiser": advertiser, "window_start": start, **counts} for (advertiser, start), counts in sums.items()]


def _adjustments(records: list[Record], charges: list[Fields]) -> tuple[list[Fields], list[Fields]]:
    """Those that become rows of `charges`, and the places of those that are rejected. A click that decides that was logged earlier."""
    amounts: dict[tuple[str, str], int] = {}
    totals = Counter({name: sum(it["amount"] for it in own) for name, own in grouped(charges, "advertiser").items()})
    rows, rejects = [], []
    for record in records:
        if record.stream == "adjustments" and (it := record.value):
            id_ = it["advertiser"], it["adjustment_id"]
            if id_ not in amounts and totals[it["advertiser"]] + it["amount"] >= 0:
                amounts[id_] = it["amount"]
                totals[it["advertiser"]] += it["amount"]
                rows.append(it)
            elif amounts.get(id_) != it["amount"]:
                rejects.append({"stream": record.stream, "partition": record.partition, "offset": record.offset})
    return rows, rejects


def _billing(sent: dict[str, list[Fields]], records: list[Record]) -> dict[str, list[Fields]]:
    impressions = {it["impression_id"]: it for it in sent["impressions"]}
    charges, unbilled = [], []
    for id_, (first, *repeats) in grouped(sent["clicks"], "impression_id").items():
        charges.append(first | {"advertiser": impressions[id_]["advertiser"], "amount": impressions[id_]["cpc"]})
        unbilled += [click | {"reason": "duplicate"} for click in repeats]
    counted = [(it, {stream: 1}) for stream in ("bids", "impressions") for it in sent[stream]] + [(it, {"clicks": 1, "spend": it["amount"]}) for it in charges]
    spend = added_up({"advertiser": it["advertiser"], "window_start": it["ts"] - it["ts"] % 60_000, **counts} for it, counts in counted)
    adjustments, rejects = _adjustments(records, charges)
    charges += adjustments
    totals = [{"advertiser": name, "clicks": len(own), "amount": sum(it["amount"] for it in own)} for name, own in grouped(charges, "advertiser").items()]
    return {"charges": charges, "unbilled": unbilled, "spend": spend, "rejects": rejects, "totals": totals}


def _cents(rows: Iterable[Fields]) -> int:
    return sum(row["cents"] for row in rows)


def _hops(orders: list[Fields]) -> Iterator[Fields]:
    windows = grouped((it | {"window": (it["shop"], it["ms"] // 2000 - back)} for it in orders for back in range(3)), "window")
    for (shop, _), own in windows.items():
        yield {"shop": shop, "first_ms": min(it["ms"] for it in own), "cents": _cents(own), "buyers": len({it["buyer"] for it in own})}


def _visits(orders: list[Fields]) -> Iterator[Fields]:
    for buyer, (first, *rest) in grouped(orders, "buyer").items():
        sessions = [[first]]
        for order in rest:
            if order["ms"] - sessions[-1][-1]["ms"] > 3000:
                sessions.append([])
            sessions[-1].append(order)
        for own in sessions:
            yield {"buyer": buyer, "first_ms": own[0]["ms"], "last_ms": own[-1]["ms"], "cents": _cents(own)}


def _chain(orders: list[Fields]) -> dict[str, list[Fields]]:
    seconds = grouped((it | {"window": (it["shop"], it["ms"] // 1000)} for it in orders), "window")
    beats = [{"shop": shop, "first_ms": min(it["ms"] for it in own), "cents": _cents(own)} for (shop, _), own in seconds.items()]
    picked = [it for it in beats if it["cents"] % 5 != 1]
    windows = grouped((it | {"window": (it["shop"], it["first_ms"] // 4000)} for it in picked), "window")
    bars = [{"shop": shop, "first_ms": min(it["first_ms"] for it in own), "beats": len(own), "cents": _cents(own)} for (shop, _), own in windows.items()]
    return {"beats": beats, "picked": picked, "bars": bars}


def _bank(transfers: list[Fields]) -> dict[str, list[Fields]]:
    entries = [{"id": it["id"], "account": it[side], "cents": sign * it["cents"], "library": library}
               for it in transfers for side, sign in (("payer", -1), ("payee", 1)) for library in LIBRARIES]
    return {"entries": entries, "balances": [{"account": name, "entries": len(own), "cents": _cents(own)} for name, own in grouped(entries, "account").items()]}


def results(records: list[Record]) -> dict[str, list[Fields]]:
    """Each output's rows, in any order. They lack the fields that `UNFORESEEN` names."""
    sent = defaultdict(list)
    for record in records:
        if record.value and "heartbeat" not in record.value and record.value.get("id") != LAST_ID:
            sent[record.stream].append(record.value)
    orders, paid_ms, cities = sent["orders"], {it["id"]: it["ms"] for it in sent["payments"]}, {it["shop"]: it["city"] for it in sent["shops"]}
    prices = latest((it.key, it.value) for it in records if it.stream == "prices")
    largest = (it for own in grouped(orders, "shop").values() for it in sorted(own, key=lambda it: it["cents"])[-3:])
    return _billing(sent, records) | _chain(orders) | _bank(sent["transfers"]) | {
        "prices": prices,
        "shelves": [{"shelf": shelf, "items": len(own), "cents": _cents(own), "least_cents": min(it["cents"] for it in own)}
                    for shelf, own in grouped(prices, "shelf").items()],
        "hops": list(_hops(orders)),
        "visits": list(_visits(orders)),
        "prompt": [{"id": it["id"], "cents": it["cents"]} for it in orders if 0 <= paid_ms.get(it["id"], 0) - it["ms"] <= 2000],
        "unpaid": [{"shop": shop, "cents": _cents(own)} for shop, own in grouped((it for it in orders if it["id"] not in paid_ms), "shop").items()],
        "largest": [{"id": it["id"], "shop": it["shop"], "cents": it["cents"]} for it in largest],
        "newcomers": [{"buyer": buyer, "id": own[0]["id"]} for buyer, own in grouped(orders, "buyer").items()],
        "located": [{"id": it["id"], "city": cities.get(it["shop"])} for it in orders],
    }
