import os, sys, json, time, signal, collections, threading, random, http.client, urllib.parse
os.environ.setdefault("TAGLINE", "target/release/tagline")
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ.get("CASES", "tests/cases"))
import harness
from harness import *
from backed_up import restore
def P(site, **o):
    return Producer({"bootstrap.servers": site.addresses, "enable.idempotence": True, "compression.type": "lz4", "log_level": 0, "message.max.bytes": 8000000, **o})
def send(site, recs, **o):
    p, errs = P(site, **o), []
    for s, k, v in recs:
        p.produce(s, v if isinstance(v, (bytes, str)) or v is None else json.dumps(v), k, on_delivery=lambda e, m: e and errs.append(e))
    left = p.flush(40)
    if left or errs: print("UNACKED", left, errs[:2])
def get(site, path, node=1):
    c = http.client.HTTPConnection(site.address(node), timeout=20)
    try:
        c.request("GET", path); r = c.getresponse(); b = r.read().decode()
        return r.status, json.loads(b) if r.status == 200 else b
    except (OSError, http.client.HTTPException) as e: return 0, str(e)
    finally: c.close()
def rows(site, s, n, secs=20): return eventually(lambda: site.read(s, 20), secs, lambda r: len(r) >= n)
def cli_rows(site, s, *a):
    ok, t = site.attempt("stream", "read", s, *a)
    return [json.loads(l) for l in t.split("\n") if l] if ok else print("READ FAILED", t) or []
def logs(site):
    for f in site.folder.glob("*.log"):
        bad = [l for l in f.read_text(errors="replace").splitlines() if "panick" in l or "ERROR" in l]
        if bad: print(f.name, len(bad), [b[:350] for b in bad[:3]])
