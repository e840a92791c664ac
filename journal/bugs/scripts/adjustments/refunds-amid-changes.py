"""Refunds flow while the job undergoes the change that the argument names.

Each refund of an advertiser "paid" is sent once its click is acknowledged, and must be applied. Each of an advertiser "early" comes
six seconds before its click, and must be rejected. Half of the events are sent to the wrong partition.
"""
from common import *
CHANGE, ROUNDS, WIDTH = sys.argv[1], 60, 10
def load(site, names):
    producer, due = P(site), collections.deque()
    def put(records):
        for stream, value in records:
            producer.produce(stream, json.dumps(value), partition=random.randrange(4), on_delivery=lambda e, _: e and no_scene(e))
        producer.flush(90) and no_scene("no acknowledgement")
    def pairs(ids):
        ts = now_ms()
        return [it for a in ids for it in (("impressions", {"impression_id": a, "advertiser": a, "cpc": 1000, "ts": ts}), ("clicks", {"impression_id": a, "click_id": a, "ts": ts}))]
    refunds = lambda ids: [("refunds", {"adjustment_id": "r", "advertiser": a, "amount": -1000, "ts": now_ms()}) for a in ids]
    for n in range(ROUNDS + 1):
        while due and (due[0][0] < time.time() or n == ROUNDS):
            time.sleep(max(0, due[0][0] - time.time())); put(pairs(due.popleft()[1]))
        if n < ROUNDS:
            paid, early = ([f"{kind}-{n}-{k}" for k in range(WIDTH)] for kind in ("paid", "early"))
            put(pairs(paid)); put(refunds(paid + early))
            due.append((time.time() + 6, early)); names += paid + early; time.sleep(0.3)
def say(*command):
    ok, said = site.attempt(*command, seconds=90)
    ok or no_scene(f"{command}: {said}")
def frozen(name, seconds):
    site.processes[name].send_signal(signal.SIGSTOP); time.sleep(seconds); site.processes[name].send_signal(signal.SIGCONT)
with Site(3, 3) as site:
    workers = ["w1", "w2", "w3"]
    "clocks" in CHANGE and site.skew_clocks(0)
    site.boot(*workers)
    is_added = CHANGE.startswith("added")
    say("job", "start", "billing", "--partitions", 4, "--tasks", 1 if "alone" in CHANGE else 8, *([] if is_added else ["--param=adjustments=refunds"])); site.settle()
    if is_added:
        site.bill("before", 20); say("job", "upgrade", "billing", "--param=adjustments=refunds"); site.settle()
    if "clocks" in CHANGE:
        site.skew_clocks(10 * MINUTE_MS); time.sleep(5); site.bill("before", 20); site.skew_clocks(0); time.sleep(5)
    names = []
    thread = threading.Thread(target=load, args=(site, names), daemon=True); thread.start(); time.sleep(3)
    def backlog():
        say("job", "stop", "billing"); time.sleep(9); say("job", "start", "billing")
    for change in CHANGE.split("+"):
        match change:
            case "backlog": backlog()
            case "kill":
                for it in workers * 2: site.stop(it, how=signal.SIGKILL); time.sleep(1); site.start_workers(it); time.sleep(2)
            case "zombie": [frozen(it, 6) for it in workers]
            case "failover": [frozen(it, 4) or time.sleep(2) for it in site.nodes]
            case "rescale": [say("job", "rescale", "billing", "--tasks", it) for it in ((12, 8, 10) if "move" in CHANGE else (11, 6, 9))]
            case "partitions": say("job", "rescale", "billing", "--input-partitions", 7, "--tasks", 12)
            case "partitioner": [say("job", "rescale", "billing", f"--param=partitioner={it}") for it in ("crc32", "fnv1a")]
            case "replace": [say("job", "upgrade", "billing", "--replace", f"--param=lateness={it}s") for it in (6, 7)]
            case "upgrade": say("job", "upgrade", "billing", "--param=carry=cpc"); say("job", "rollback", "billing")
            case "move": say("shard", "add", 3); say("shard", "rebalance")
            case "stopped-move": say("job", "stop", "billing"); time.sleep(4); say("shard", "add", 3); say("shard", "rebalance"); time.sleep(7); say("job", "start", "billing")
            case "restore":
                say("job", "stop", "billing"); thread.join(); say("backup", "--to", site.folder / "backups")
                site.stop(*site.processes, how=signal.SIGKILL)
                done, said = restore(site, site.folder / "backups"); done or no_scene(said)
                site.boot(*workers); say("job", "start", "billing")
    thread.join()
    half = ROUNDS * WIDTH
    len(names) == 2 * half or no_scene("the load ended early")
    own = lambda: [it for it in site.read("charges", 20) if it["advertiser"] != "acme"]
    eventually(lambda: len(own()) + len(site.read("rejects")), 40, lambda n: n >= 4 * half)
    got, rejects, ledgers = own(), site.read("rejects"), collections.defaultdict(list)
    for row in got: ledgers[row["advertiser"]].append(row["amount"])
    wrong = {a: ledgers[a] for a in names if ledgers[a] != ([1000, -1000] if a.startswith("paid") else [1000])}
    logs(site)
    verdict(not wrong and len(rejects) == half, f"{CHANGE}: {len(got)} rows, {len(rejects)} rejects, {len(wrong)} wrong, of which {sum(a.startswith('paid') for a in wrong)} paid {list(wrong.items())[:6]} {site.complaints()}")
