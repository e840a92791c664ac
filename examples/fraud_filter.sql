-- Keeps clicks from bad addresses away from billing, and counts them. Producers write `raw-clicks` instead of `clicks`,
-- and send their heartbeats there too.
--
--   tagline sql -f examples/fraud_filter.sql
--
-- To block another address, add it below and run the file again with --replace. No click is lost or passed on twice,
-- billing goes on, and the counts are kept. That holds because only one job judges: each job is replaced at offsets of its own.

CREATE TABLE raw_clicks (click_id STRING, impression_id STRING, ip STRING, ts BIGINT, heartbeat BOOLEAN) WITH ('topic' = 'raw-clicks');
CREATE TABLE judged (click_id STRING, impression_id STRING, ip STRING, ts BIGINT, heartbeat BOOLEAN, is_fraud BOOLEAN);
CREATE TABLE clicks (click_id STRING, impression_id STRING, ts BIGINT, heartbeat BOOLEAN);
CREATE TABLE blocked (ip STRING PRIMARY KEY, clicks BIGINT);

-- Billing may be running already. From now on, only the filter writes its clicks. This job comes first, so that
-- the streams in front of it are created with as many partitions as `clicks` has.
SET 'take-over' = 'clicks';
INSERT INTO clicks SELECT click_id, impression_id, ts, heartbeat FROM judged WHERE NOT is_fraud;

SET 'take-over' = 'judged';
INSERT INTO judged SELECT *, heartbeat IS NOT TRUE AND (ip IN ('203.0.113.7')) IS TRUE FROM raw_clicks;
INSERT INTO blocked SELECT ip, COUNT(*) FROM judged WHERE is_fraud GROUP BY ip;
