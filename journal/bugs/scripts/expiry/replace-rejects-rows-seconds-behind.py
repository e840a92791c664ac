# As replace-inherits-the-logs-watermark.py, with ordered rows that are only 30 s behind the log. Nothing may be rejected.
from common import *
def window(c,ttl,old):
    h=TTL(ttl)+IN+"CREATE TABLE @o (k STRING PRIMARY KEY, v BIGINT);"
    q={"sum":"SELECT k,SUM(v) FROM @in GROUP BY k","over":"SELECT k,SUM(v) OVER (PARTITION BY k ORDER BY pt) FROM @in","dedup":"SELECT k,v FROM (SELECT *,ROW_NUMBER() OVER (PARTITION BY k ORDER BY pt) n FROM @in) WHERE n=1"}[old]
    row=lambda k:dict(k=k,v=1,ts=ts(-30,int(time.time())))
    c.mk("in"); c.w("in",row("a")); c.sql(h+"INSERT INTO @o "+q); S(5)
    c.sql(h+"INSERT INTO @o SELECT k,SUM(v) FROM TABLE(TUMBLE(TABLE @in,DESCRIPTOR(ts),INTERVAL '1' SECOND)) GROUP BY k,window_start,window_end","--replace","--allow-drop")
    for k in "bcd": c.w("in",row(k)); S(2)
    S(3); c.r("o","o-rejects")
run((window,"36h","sum"),(window,"0","sum"),(window,"0","over"),(window,"0","dedup"))
