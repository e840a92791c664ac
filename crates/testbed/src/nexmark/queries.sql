-- Nexmark's queries, on a stream for each kind of event. Query 6 needs an OVER aggregate, and is left out.
-- An event without its first id only moves the watermark. Tagline, Flink and DuckDB all run this text.
-- A result is timed by its column `closed`, or else `ts`. Query 4 is timed by `auctions`.
CREATE TABLE persons (id BIGINT, name STRING, email STRING, card STRING, city STRING, state STRING, extra STRING, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '4' SECOND);
CREATE TABLE auctions (id BIGINT, item STRING, details STRING, initial_bid BIGINT, reserve BIGINT, seller BIGINT, category BIGINT,
  expires TIMESTAMP(3), extra STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '4' SECOND);
CREATE TABLE bids (auction BIGINT, bidder BIGINT, price BIGINT, channel STRING, url STRING, extra STRING, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '4' SECOND);
CREATE VIEW person AS SELECT * FROM persons WHERE id IS NOT NULL;
CREATE VIEW auction AS SELECT * FROM auctions WHERE id IS NOT NULL;
CREATE VIEW bid AS SELECT * FROM bids WHERE auction IS NOT NULL;

CREATE TABLE q0 (auction BIGINT, bidder BIGINT, price BIGINT, ts TIMESTAMP(3), extra STRING);
INSERT INTO q0 SELECT auction, bidder, price, ts, extra FROM bid;

CREATE TABLE q1 (auction BIGINT, bidder BIGINT, price DECIMAL(23, 3), ts TIMESTAMP(3), extra STRING);
INSERT INTO q1 SELECT auction, bidder, 0.908 * price, ts, extra FROM bid;

CREATE TABLE q2 (auction BIGINT, price BIGINT, ts TIMESTAMP(3));
INSERT INTO q2 SELECT auction, price, ts FROM bid WHERE MOD(auction, 123) = 0;

CREATE TABLE q3 (name STRING, city STRING, state STRING, id BIGINT, ts TIMESTAMP(3));
INSERT INTO q3 SELECT p.name, p.city, p.state, a.id, a.ts FROM auction a JOIN person p ON a.seller = p.id
WHERE a.category = 10 AND p.state IN ('OR', 'ID', 'CA');

CREATE TABLE q4 (category BIGINT PRIMARY KEY NOT ENFORCED, price BIGINT, auctions BIGINT);
INSERT INTO q4 SELECT category, FLOOR(AVG(highest)), COUNT(*) FROM (
  SELECT MAX(b.price) AS highest, a.category FROM auction a, bid b
  WHERE a.id = b.auction AND b.ts BETWEEN a.ts AND a.expires GROUP BY a.id, a.category
) GROUP BY category;

CREATE TABLE q5 (auction BIGINT, bids BIGINT, closed TIMESTAMP(3));
INSERT INTO q5 WITH counts AS (
  SELECT auction, COUNT(*) AS n, window_time AS ts FROM HOP(TABLE bid, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '10' SECOND)
  GROUP BY auction, window_start, window_end, window_time
), peaks AS (
  SELECT MAX(n) AS n, window_time AS ts FROM TUMBLE(TABLE counts, DESCRIPTOR(ts), INTERVAL '2' SECOND)
  GROUP BY window_start, window_end, window_time
) SELECT c.auction, c.n, c.ts FROM counts c JOIN peaks p ON c.ts = p.ts AND c.n = p.n;

CREATE TABLE q7 (auction BIGINT, bidder BIGINT, price BIGINT, ts TIMESTAMP(3), extra STRING, closed TIMESTAMP(3));
INSERT INTO q7 SELECT auction, bidder, price, ts, extra, window_end FROM bid JOIN (
  SELECT MAX(price) AS highest, window_end FROM TUMBLE(TABLE bid, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY window_start, window_end
) w ON price = highest WHERE ts BETWEEN window_end - INTERVAL '10' SECOND AND window_end;

CREATE TABLE q8 (id BIGINT, name STRING, since TIMESTAMP(3), closed TIMESTAMP(3));
INSERT INTO q8 SELECT p.id, p.name, p.window_start, p.window_end FROM (
  SELECT id, name, window_start, window_end FROM TUMBLE(TABLE person, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY id, name, window_start, window_end
) p JOIN (
  SELECT seller, window_start, window_end FROM TUMBLE(TABLE auction, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY seller, window_start, window_end
) a ON p.id = a.seller AND p.window_start = a.window_start AND p.window_end = a.window_end;

CREATE TABLE q9 (id BIGINT PRIMARY KEY NOT ENFORCED, item STRING, details STRING, initial_bid BIGINT, reserve BIGINT, seller BIGINT, category BIGINT,
  expires TIMESTAMP(3), notes STRING, opened TIMESTAMP(3), bidder BIGINT, price BIGINT, extra STRING, ts TIMESTAMP(3));
INSERT INTO q9 SELECT id, item, details, initial_bid, reserve, seller, category, expires, notes, opened, bidder, price, extra, ts FROM (
  SELECT id, item, details, initial_bid, reserve, seller, category, expires, a.extra AS notes, a.ts AS opened, bidder, price, b.extra, b.ts,
    ROW_NUMBER() OVER (PARTITION BY id ORDER BY price DESC, b.ts) AS n
  FROM auction a, bid b WHERE a.id = b.auction AND b.ts BETWEEN a.ts AND a.expires
) WHERE n <= 1;

CREATE TABLE q10 (auction BIGINT, bidder BIGINT, price BIGINT, ts TIMESTAMP(3), extra STRING, dt STRING, hm STRING);
INSERT INTO q10 SELECT auction, bidder, price, ts, extra, DATE_FORMAT(ts, 'yyyy-MM-dd'), DATE_FORMAT(ts, 'HH:mm') FROM bid;

CREATE TABLE q11 (bidder BIGINT, bids BIGINT, since TIMESTAMP(3), closed TIMESTAMP(3));
INSERT INTO q11 SELECT bidder, COUNT(*), window_start, window_end
FROM SESSION(TABLE bid PARTITION BY bidder, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY bidder, window_start, window_end;

CREATE TABLE q14 (auction BIGINT, bidder BIGINT, price DECIMAL(23, 3), part STRING, ts TIMESTAMP(3), extra STRING, cs BIGINT);
INSERT INTO q14 SELECT auction, bidder, 0.908 * price,
  CASE WHEN HOUR(ts) BETWEEN 8 AND 18 THEN 'day' WHEN HOUR(ts) <= 6 OR HOUR(ts) >= 20 THEN 'night' ELSE 'other' END,
  ts, extra, CHAR_LENGTH(extra) - CHAR_LENGTH(REPLACE(extra, 'c', ''))
FROM bid WHERE 0.908 * price > 1000000 AND 0.908 * price < 50000000;

CREATE TABLE q15 (dt STRING PRIMARY KEY NOT ENFORCED, n BIGINT, n1 BIGINT, n2 BIGINT, n3 BIGINT,
  b BIGINT, b1 BIGINT, b2 BIGINT, b3 BIGINT, a BIGINT, a1 BIGINT, a2 BIGINT, a3 BIGINT, ts TIMESTAMP(3));
INSERT INTO q15 SELECT dt,
  COUNT(*), COUNT(*) FILTER (WHERE tier = 1), COUNT(*) FILTER (WHERE tier = 2), COUNT(*) FILTER (WHERE tier = 3),
  COUNT(DISTINCT bidder), COUNT(DISTINCT bidder) FILTER (WHERE tier = 1), COUNT(DISTINCT bidder) FILTER (WHERE tier = 2), COUNT(DISTINCT bidder) FILTER (WHERE tier = 3),
  COUNT(DISTINCT auction), COUNT(DISTINCT auction) FILTER (WHERE tier = 1), COUNT(DISTINCT auction) FILTER (WHERE tier = 2), COUNT(DISTINCT auction) FILTER (WHERE tier = 3),
  MAX(ts)
FROM (SELECT *, DATE_FORMAT(ts, 'yyyy-MM-dd') AS dt, CASE WHEN price < 10000 THEN 1 WHEN price < 1000000 THEN 2 ELSE 3 END AS tier FROM bid) GROUP BY dt;

CREATE TABLE q16 (channel STRING, dt STRING, hm STRING, n BIGINT, n1 BIGINT, n2 BIGINT, n3 BIGINT,
  b BIGINT, b1 BIGINT, b2 BIGINT, b3 BIGINT, a BIGINT, a1 BIGINT, a2 BIGINT, a3 BIGINT, ts TIMESTAMP(3), PRIMARY KEY (channel, dt) NOT ENFORCED);
INSERT INTO q16 SELECT channel, dt, MAX(DATE_FORMAT(ts, 'HH:mm')),
  COUNT(*), COUNT(*) FILTER (WHERE tier = 1), COUNT(*) FILTER (WHERE tier = 2), COUNT(*) FILTER (WHERE tier = 3),
  COUNT(DISTINCT bidder), COUNT(DISTINCT bidder) FILTER (WHERE tier = 1), COUNT(DISTINCT bidder) FILTER (WHERE tier = 2), COUNT(DISTINCT bidder) FILTER (WHERE tier = 3),
  COUNT(DISTINCT auction), COUNT(DISTINCT auction) FILTER (WHERE tier = 1), COUNT(DISTINCT auction) FILTER (WHERE tier = 2), COUNT(DISTINCT auction) FILTER (WHERE tier = 3),
  MAX(ts)
FROM (SELECT *, DATE_FORMAT(ts, 'yyyy-MM-dd') AS dt, CASE WHEN price < 10000 THEN 1 WHEN price < 1000000 THEN 2 ELSE 3 END AS tier FROM bid) GROUP BY channel, dt;

CREATE TABLE q17 (auction BIGINT, dt STRING, n BIGINT, n1 BIGINT, n2 BIGINT, n3 BIGINT, lowest BIGINT, highest BIGINT, mean BIGINT, total BIGINT,
  ts TIMESTAMP(3), PRIMARY KEY (auction, dt) NOT ENFORCED);
INSERT INTO q17 SELECT auction, DATE_FORMAT(ts, 'yyyy-MM-dd'), COUNT(*), COUNT(*) FILTER (WHERE price < 10000),
  COUNT(*) FILTER (WHERE price >= 10000 AND price < 1000000), COUNT(*) FILTER (WHERE price >= 1000000), MIN(price), MAX(price), FLOOR(AVG(price)), SUM(price), MAX(ts)
FROM bid GROUP BY auction, DATE_FORMAT(ts, 'yyyy-MM-dd');

CREATE TABLE q18 (auction BIGINT, bidder BIGINT, price BIGINT, channel STRING, url STRING, ts TIMESTAMP(3), extra STRING, PRIMARY KEY (auction, bidder) NOT ENFORCED);
INSERT INTO q18 SELECT auction, bidder, price, channel, url, ts, extra
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY bidder, auction ORDER BY ts DESC) AS n FROM bid) WHERE n <= 1;

CREATE TABLE q19 (auction BIGINT, bidder BIGINT, price BIGINT, channel STRING, url STRING, extra STRING, ts TIMESTAMP(3), place BIGINT,
  PRIMARY KEY (auction, place) NOT ENFORCED);
INSERT INTO q19 SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY price DESC, ts) AS n FROM bid) WHERE n <= 10;

CREATE TABLE q20 (auction BIGINT, bidder BIGINT, price BIGINT, channel STRING, url STRING, extra STRING, ts TIMESTAMP(3),
  item STRING, details STRING, initial_bid BIGINT, reserve BIGINT, seller BIGINT, category BIGINT, expires TIMESTAMP(3), notes STRING, opened TIMESTAMP(3));
INSERT INTO q20 SELECT b.*, item, details, initial_bid, reserve, seller, category, expires, a.extra, a.ts
FROM bid b JOIN auction a ON b.auction = a.id WHERE a.category = 10;

CREATE TABLE q21 (auction BIGINT, bidder BIGINT, price BIGINT, channel STRING, channel_id STRING, ts TIMESTAMP(3));
INSERT INTO q21 SELECT auction, bidder, price, channel,
  CASE LOWER(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1' WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3'
  ELSE REGEXP_EXTRACT(url, '(&|^)channel_id=([^&]*)', 2) END, ts
FROM bid WHERE REGEXP_EXTRACT(url, '(&|^)channel_id=([^&]*)', 2) <> '' OR LOWER(channel) IN ('apple', 'google', 'facebook', 'baidu');

CREATE TABLE q22 (auction BIGINT, bidder BIGINT, price BIGINT, channel STRING, dir1 STRING, dir2 STRING, dir3 STRING, ts TIMESTAMP(3));
INSERT INTO q22 SELECT auction, bidder, price, channel, SPLIT_INDEX(url, '/', 3), SPLIT_INDEX(url, '/', 4), SPLIT_INDEX(url, '/', 5), ts FROM bid;
