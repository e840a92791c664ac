# All values are positive. With a TTL, sums go negative. '0' and 'plain' are the controls.
from common import *
PK="CREATE TABLE @a (id STRING PRIMARY KEY, k STRING, v BIGINT); CREATE TABLE @d (k STRING PRIMARY KEY, n STRING); CREATE TABLE @o (g STRING PRIMARY KEY, c BIGINT, s BIGINT);"
def renew(c,kind,ttl):
    q={"join":"SELECT d.n,COUNT(*),SUM(v) FROM @a a JOIN @d d ON a.k=d.k GROUP BY d.n","plain":"SELECT k,COUNT(*),SUM(v) FROM @a GROUP BY k",
     "top":"SELECT k,COUNT(*),SUM(v) FROM (SELECT *,ROW_NUMBER() OVER (PARTITION BY k ORDER BY v DESC) r FROM @a) WHERE r<=5 GROUP BY k"}[kind]
    c.mk("a","d"); c.sql(TTL(ttl)+PK+"INSERT INTO @o "+q)
    for i in range(7): c.w("d",dict(k="k",n="north")); c.w("a",dict(id="A",k="k",v=100)); S(2)
    c.w("a",dict(id="B",k="k",v=10)); S(2); c.w("a",dict(id="A",k="k",v=1)); S(6); c.r("o")
def notin(c,ttl):
    c.mk("a","d"); c.sql(TTL(ttl)+PK+"INSERT INTO @o SELECT 'all',COUNT(*),SUM(v) FROM @a WHERE k NOT IN (SELECT k FROM @d)")
    c.w("d",dict(k="bad",n="")); S(7); c.w("a",dict(id="A",k="bad",v=100),dict(id="B",k="ok",v=10),dict(id="C",k="ok",v=10)); S(7); c.t("stream","write","@a","-Z","-k","A",""); S(6); c.r("o")
def left(c,ttl):
    c.mk("a","d"); c.sql(TTL(ttl)+PK+"INSERT INTO @o SELECT COALESCE(d.n,'none'),COUNT(*),SUM(v) FROM @a a LEFT JOIN @d d ON a.k=d.k GROUP BY COALESCE(d.n,'none')")
    c.w("d",dict(k="k",n="north")); S(7); c.w("a",dict(id="A",k="k",v=100),dict(id="B",k="other",v=10)); S(7); c.w("a",dict(id="A",k="k",v=1)); S(6); c.r("o")
run((renew,"join","8s"),(renew,"top","8s"),(renew,"plain","8s"),(renew,"join","0"),(notin,"12s"),(notin,"0"),(left,"12s"),(left,"0"))
