"""A month is computed again (docs/closing-a-month.md, step 1). The copy must apply the refunds that the live job applied.
Each refund is sent only after its click's charge has been read. `control` sends credits of the other sign."""
from common import *
N, SIGN = 200, 1 if sys.argv[1:] == ["control"] else -1
with Site(1, 2) as site:
    site.boot("w1")
    site.must("job", "start", "billing", "--partitions", 4, "--param=adjustments=refunds")
    T = now_ms()
    send(site, [("impressions", f"i{n}", {"impression_id": f"i{n}", "advertiser": f"a{n}", "cpc": 1000, "ts": T}) for n in range(N)], partitioner="murmur2")
    send(site, [("clicks", f"i{n}", {"impression_id": f"i{n}", "click_id": f"c{n}", "ts": T}) for n in range(N)], partitioner="murmur2")
    rows(site, "charges", N); time.sleep(5)
    send(site, [("refunds", f"a{n}", {"adjustment_id": f"r{n}", "advertiser": f"a{n}", "amount": SIGN * 1000, "click_id": f"c{n}", "ts": now_ms()}) for n in range(N)])
    live = rows(site, "charges", 2 * N)
    site.must("job", "start", "billing", "--name", "again", "--output-suffix", "-again", "--param=adjustments=refunds", "--until", "now")
    copy, rejects = rows(site, "charges-again", 2 * N, 8), site.read("rejects-again")
    due = lambda l: sum(r["amount"] for r in l)
    verdict(due(live) == due(copy), f"live: {len(live)} rows, {due(live)} micros due, {len(site.read('rejects'))} rejects; copy: {len(copy)} rows, {due(copy)} due, {len(rejects)} rejects {rejects[:1]}")
