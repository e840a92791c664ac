-- Keeps clicks from bad addresses away from billing, and counts them. Producers write `raw-clicks` instead of `clicks`.
--
--   tagline sql -f examples/fraud_filter.sql
--
-- To block another address, add it below and run the file again with --replace. No click is lost or passed on twice,
-- billing goes on, and the counts are kept.

CREATE TABLE raw_clicks (click_id STRING, impression_id STRING, ip STRING NOT NULL, ts BIGINT) WITH ('topic' = 'raw-clicks');
CREATE TABLE clicks (click_id STRING, impression_id STRING, ts BIGINT);
CREATE TABLE blocked (ip STRING PRIMARY KEY, clicks BIGINT);

CREATE VIEW judged AS SELECT *, ip IN ('203.0.113.7') AS is_fraud FROM raw_clicks;

-- Billing may be running already. From now on, only the filter writes its clicks.
SET 'take-over' = 'clicks';
INSERT INTO clicks SELECT click_id, impression_id, ts FROM judged WHERE NOT is_fraud;
INSERT INTO blocked SELECT ip, COUNT(*) FROM judged WHERE is_fraud GROUP BY ip;
