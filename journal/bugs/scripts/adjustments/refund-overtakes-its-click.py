"""A live job is down for a while. Each refund is logged 5 s after its click. With `control` the job runs throughout."""
from common import *
N, CONTROL = 200, sys.argv[1:] == ["control"]
with Site(1, 2) as site:
    site.boot("w1")
    site.must("job", "start", "billing", "--partitions", 4, "--param=adjustments=refunds"); site.settle()
    CONTROL or site.stop("w1", how=signal.SIGKILL)
    T = now_ms()
    send(site, [("impressions", f"i{n}", {"impression_id": f"i{n}", "advertiser": f"a{n}", "cpc": 1000, "ts": T}) for n in range(N)], partitioner="murmur2")
    send(site, [("clicks", f"i{n}", {"impression_id": f"i{n}", "click_id": f"c{n}", "ts": T}) for n in range(N)], partitioner="murmur2")
    time.sleep(5)
    send(site, [("refunds", f"a{n}", {"adjustment_id": f"r{n}", "advertiser": f"a{n}", "amount": -1000, "ts": now_ms()}) for n in range(N)])
    CONTROL or site.start_workers("w1")
    got, rejects = rows(site, "charges", 2 * N, 10), site.read("rejects")
    verdict(len(got) == 2 * N, f"{len(got)} rows, {sum(r['amount'] for r in got)} micros due, {len(rejects)} refunds rejected")
