-- The SQL jobs of the marathon. `expected.py` computes the same results in Python.
-- `queries.py` fills in the braces. A condition on the edition holds for every row, so a replacement changes no result.
SET 'standbys' = '{standbys}';
SET 'partitions' = '4';
SET 'grace' = '40s';

CREATE TABLE charges (advertiser STRING, amount BIGINT, seq BIGINT);
CREATE TABLE orders (id BIGINT, shop STRING, buyer STRING, cents BIGINT, ms BIGINT,
  ts AS TO_TIMESTAMP_LTZ(ms, 3), arrival AS PROCTIME(), WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);
CREATE TABLE payments (id BIGINT, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);
CREATE TABLE prices (item STRING PRIMARY KEY, shelf BIGINT, cents BIGINT);
CREATE TABLE shops (shop STRING PRIMARY KEY, city STRING);

CREATE TABLE totals (advertiser STRING PRIMARY KEY, clicks BIGINT, amount BIGINT);
INSERT INTO totals SELECT advertiser, COUNT(*), SUM(amount) FROM charges WHERE seq > -{edition} GROUP BY advertiser;

CREATE TABLE shelves (shelf BIGINT PRIMARY KEY, items BIGINT, cents BIGINT, least_cents BIGINT);
INSERT INTO shelves SELECT shelf, COUNT(*), SUM(cents), MIN(cents) FROM prices GROUP BY shelf;

CREATE TABLE hops (shop STRING, first_ms BIGINT, cents BIGINT, buyers BIGINT) WITH ('format' = '{format}');
INSERT INTO hops SELECT shop, MIN(ms), SUM(cents), COUNT(DISTINCT buyer)
FROM TABLE(HOP(TABLE orders, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '6' SECOND)) WHERE ms > {edition} GROUP BY shop, window_start, window_end;

CREATE TABLE visits (buyer STRING, first_ms BIGINT, last_ms BIGINT, cents BIGINT) WITH ('format' = '{format}');
INSERT INTO visits SELECT buyer, MIN(ms), MAX(ms), GREATEST(SUM(cents), -{edition})
FROM TABLE(SESSION(TABLE orders PARTITION BY buyer, DESCRIPTOR(ts), INTERVAL '3' SECOND)) GROUP BY buyer, window_start, window_end;

CREATE TABLE prompt (id BIGINT, cents BIGINT);
INSERT INTO prompt SELECT o.id, o.cents FROM orders o JOIN payments p ON p.id = o.id AND p.ts BETWEEN o.ts AND o.ts + INTERVAL '2' SECOND
WHERE o.ms > {edition};

CREATE TABLE unpaid (shop STRING PRIMARY KEY, cents BIGINT);
INSERT INTO unpaid SELECT o.shop, SUM(o.cents) FROM orders o LEFT JOIN payments p ON p.id = o.id WHERE p.id IS NULL GROUP BY o.shop;

CREATE TABLE largest (id BIGINT PRIMARY KEY, shop STRING, cents BIGINT);
INSERT INTO largest SELECT id, shop, cents FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY shop ORDER BY cents DESC) AS n FROM orders) WHERE n <= 3;

CREATE TABLE newcomers (buyer STRING, id BIGINT);
INSERT INTO newcomers SELECT buyer, id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY buyer ORDER BY arrival) AS n FROM orders) WHERE n = 1;

CREATE TABLE located (id BIGINT, city STRING);
INSERT INTO located SELECT o.id, s.city FROM orders o LEFT JOIN shops FOR SYSTEM_TIME AS OF o.arrival AS s ON s.shop = o.shop;

-- A chain of three jobs. The second has no window, and the third allows no lateness.
CREATE TABLE beats (shop STRING, opened TIMESTAMP(3), first_ms BIGINT, cents BIGINT);
INSERT INTO beats SELECT shop, window_start, MIN(ms), SUM(cents)
FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(ts), INTERVAL '1' SECOND)) WHERE ms > {edition} GROUP BY shop, window_start, window_end;

CREATE TABLE picked (shop STRING, opened TIMESTAMP(3), first_ms BIGINT, cents BIGINT, edition BIGINT, WATERMARK FOR opened AS opened);
INSERT INTO picked SELECT *, {edition} FROM beats WHERE MOD(cents, 5) <> 1;

CREATE TABLE bars (shop STRING, first_ms BIGINT, beats BIGINT, cents BIGINT) WITH ('format' = '{format}');
INSERT INTO bars SELECT shop, MIN(first_ms), COUNT(*), SUM(cents)
FROM TABLE(TUMBLE(TABLE picked, DESCRIPTOR(opened), INTERVAL '4' SECOND)) WHERE first_ms > {edition} GROUP BY shop, window_start, window_end;

-- The tellers write `entries` in transactions.
CREATE TABLE entries (id BIGINT, account STRING, cents BIGINT);
CREATE TABLE balances (account STRING PRIMARY KEY, entries BIGINT, cents BIGINT);
INSERT INTO balances SELECT account, COUNT(*), SUM(cents) FROM entries WHERE id > -{edition} GROUP BY account;
