"""An unknown field whose name has half a surrogate pair is ignored without `carry` (`control`), and must be with it."""
from common import *
with Site(1, 1) as site:
    site.boot("w1"); site.must("job", "start", "billing", "--partitions", 1, *([] if sys.argv[1:] else ["--param=carry=campaign"]))
    send(site, [("impressions", "i", {"impression_id": "i", "advertiser": "a", "cpc": 1, "ts": now_ms(), "\ud800": 1}), ("clicks", "i", {"impression_id": "i", "click_id": "c", "ts": now_ms()})])
    got = rows(site, "charges", 1, 6); verdict(len(got) == 1, f"{len(got)} charges; rejects {site.read('rejects')}")
