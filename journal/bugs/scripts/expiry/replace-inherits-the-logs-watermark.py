# A job with a TTL is timed by the log. Its replacement goes by event time, which is 1-3 hours behind.
from common import *
def flip(c,a,b,ttl):
    "b must reach 30, a 31. flip('ts','ts') and TTL '0' are controls."
    q=lambda j,w:TTL(ttl)+IN+"CREATE TABLE @d (k STRING PRIMARY KEY, n BIGINT); CREATE TABLE @o (k STRING PRIMARY KEY, v BIGINT); INSERT INTO @o SELECT i.k,SUM(i.v) FROM @in i "+(f"LEFT JOIN @d FOR SYSTEM_TIME AS OF i.{j} AS d ON d.k=i.k" if j else "")+w+" GROUP BY i.k;"
    c.mk("in","d"); c.sql(q(a,"")); c.w("in",R("a",1,0),R("x",0,1)); S(5); c.sql(q(b," WHERE v>=0"),"--replace",*(["--allow-drop"] if a and not b else []))
    for i in range(3): c.w("in",R("a",10,10+2*i),R("b",10,10+2*i),R("x",0,11+2*i)); S(4)
    c.r("o","o-rejects")
def window(c,ttl,fresh):
    "One window, whose sum is 111. Only that must be written for b."
    h=TTL(ttl)+IN+"CREATE TABLE @o (k STRING PRIMARY KEY, v BIGINT);"
    c.mk("in"); c.w("in",R("a",1,0))
    if not fresh: c.sql(h+"INSERT INTO @o SELECT k,SUM(v) FROM @in GROUP BY k"); S(5)
    c.sql(h+"INSERT INTO @o SELECT k,SUM(v) FROM TABLE(TUMBLE(TABLE @in,DESCRIPTOR(ts),INTERVAL '1' MINUTE)) GROUP BY k,window_start,window_end","--replace","--allow-drop")
    for r in R("b",1,70),R("b",10,80),R("b",100,90),R("x",0,200),R("x",0,300): c.w("in",r); S(2)
    S(3); c.r("o","o-rejects")
run((flip,"","ts","1h"),(flip,"","ts","0"),(flip,"ts","ts","1h"),(flip,"ts","","1h"),(window,"36h",False),(window,"36h",True),(window,"0",False))
