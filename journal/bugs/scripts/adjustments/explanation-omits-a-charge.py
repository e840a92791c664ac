"""billing.md: `charges` has each remembered charge, and several if the id was used again much later. An id is charged, dropped, and used again.
With `control` it is asked about only once the second impression has been dropped too."""
from common import *
from billing_scenes import beat
with Site(1, 1) as site:
    site.boot("w1"); site.must("job", "start", "billing", "--partitions", 1, *("--param=" + p for p in ["attribution=1s", "grace=1s", "skew=1s", "lateness=1s"]))
    ex = lambda: get(site, "/api/jobs/billing/impressions/i")[1]
    def pair(c, n):
        T = now_ms(); send(site, [("impressions", "i", {"impression_id": "i", "advertiser": "a", "cpc": 1, "ts": T}), ("clicks", "i", {"impression_id": "i", "click_id": c, "ts": T})]); rows(site, "charges", n)
    def drop(): eventually(lambda: (beat(site, 1), site.click(f"o{now_ms()}", 0), not ex()["held"])[2], 60) or no_scene("still held")
    pair("first", 1); drop(); time.sleep(3); pair("second", 2)
    sys.argv[1:] and drop()
    billed, told = [r["click_id"] for r in site.read("charges")], [c["click_id"] for c in ex()["charges"]]
    verdict(billed == told, f"charged {billed}; the explanation lists {told}")
