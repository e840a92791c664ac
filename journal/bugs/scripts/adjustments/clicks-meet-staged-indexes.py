"""A join with large state is taken over in the ways that the second argument lists, each time with a backlog for its first turns.

The backlog has first clicks on old impressions, second clicks on charged ones, and repeats of those. The first argument has
`cold` for impressions that only age holds, `tight` for workers that are over their budget, and `standby`.
"""
from common import *
import subprocess
KIND, CHANGES, COUNT, STEP = sys.argv[1], sys.argv[2].split(","), 600_000, 100
def say(*command):
    ok, said = site.attempt(*command, seconds=120)
    ok or no_scene(f"{command}: {said}")
with Site(1, 2) as site:
    site.env["TAGLINE_LOG"] = "info,tagline_state::block_store::staged=debug"
    flags = ("--memory", "64MiB") if "tight" in KIND else ()
    def workers(*names): site.start_workers(*names, flags=flags)
    site.boot(); workers("w1", "w2"); time.sleep(2)
    say("job", "start", "billing", "--partitions", 2, "--tasks", 4, "--input-retention=5s", *(["--standbys", 1] if "standby" in KIND else []),
        *(["--param=attribution=2s", "--param=grace=10m"] if "cold" in KIND else []), *(["--param=adjustments=refunds"] if "refunds" in KIND else []))
    site.settle(); T = now_ms()
    shown = lambda n: ("impressions", f"i{n}", f'{{"impression_id":"i{n}","advertiser":"a{n % 50}","cpc":{n},"ts":{T + n // 1000}}}')
    click = lambda n, name: ("clicks", f"i{n}", {"impression_id": f"i{n}", "click_id": f"{name}{n}", "ts": T + n // 1000})
    put = lambda records: send(site, records, **{"partitioner": "murmur2", "queue.buffering.max.messages": 0})
    put(map(shown, range(COUNT)))
    producer = P(site)
    for n in range(16):
        for stream in ("impressions", "clicks", "bids"):
            [producer.produce(stream, json.dumps({"heartbeat": True, "ts": now_ms()}), partition=it) for it in (0, 1)]
        producer.flush(20); time.sleep(1)
        put(("impressions", f"x{n}-{k}", {"impression_id": f"x{n}-{k}", "advertiser": "x", "cpc": 1, "ts": now_ms()}) for k in range(15000))
    first, again, tasks = set(), set(), 4
    def backlog(round):
        new, old = range(round, COUNT, STEP), range(round - 1, COUNT, STEP) if round else ()
        put(map(shown, old[::2])); put([click(n, "c") for n in new] + [click(n, "d") for n in old])
        first.update(new); again.update(old)
    for round, change in enumerate(CHANGES):
        sending = threading.Thread(target=backlog, args=(round,))
        match change:
            case "kill": site.stop("w1", "w2", how=signal.SIGKILL); sending.run(); workers("w1", "w2")
            case "one": site.stop("w1", how=signal.SIGKILL); sending.run(); time.sleep(3); workers("w1")
            case "zombie": site.processes["w2"].send_signal(signal.SIGSTOP); sending.run(); time.sleep(5); site.processes["w2"].send_signal(signal.SIGCONT)
            case "restore":
                say("job", "stop", "billing"); sending.run(); say("backup", "--to", site.folder / "backups"); site.stop(*site.processes, how=signal.SIGKILL)
                done, said = restore(site, site.folder / "backups"); done or no_scene(said)
                site.boot(); workers("w1", "w2"); say("job", "start", "billing")
            case _:
                tasks = 7 - tasks if change == "rescale" else tasks
                command = {"rescale": ("job", "rescale", "billing", "--tasks", tasks + 1), "partitions": ("job", "rescale", "billing", "--input-partitions", 3, "--tasks", 6),
                           "upgrade": ("job", "upgrade", "billing", "--param=carry=cpc"), "rollback": ("job", "rollback", "billing"),
                           "replace": ("job", "upgrade", "billing", "--replace", "--param=lateness=7s"), "move": ("shard", "rebalance")}[change]
                change == "move" and say("shard", "add", 2)
                sending.start(); say(*command); sending.join()
        got = rows(site, "charges", len(first), 60)
        print(change, len(got), len(first), flush=True)
    dups = rows(site, "unbilled", len(again), 30)
    logs(site)
    text = "".join(it.read_text(errors="replace") for it in site.folder.glob("*.log"))
    print([it.split("took over")[1][-110:] for it in text.splitlines() if "took over" in it and "index_ms=0" not in it][:3], text.count("cold blocks"))
    verdict(sorted((it["click_id"], it["amount"]) for it in got) == sorted((f"c{n}", n) for n in first)
            and sorted((it["click_id"], it["reason"]) for it in dups) == sorted((f"d{n}", "duplicate") for n in again),
            f"{KIND}: {len(got)} of {len(first)} charges, {len(dups)} of {len(again)} duplicates {site.complaints()}")
