-- What each advertiser has spent since midnight in New York, up to the end of the hour of its latest click, and what that comes to
-- by the day's end at the same pace. It reads billing's charges.
--
-- A charge may come days after its click, when a window would have closed. So this keeps one row for each day, and corrects it.

SET 'table.local-time-zone' = 'America/New_York';
-- This must be longer than billing's `horizon`.
SET 'table.exec.state.ttl' = '60 d';

CREATE TABLE charges (advertiser STRING, amount BIGINT, ts BIGINT, clicked AS CAST(TO_TIMESTAMP_LTZ(ts, 3) AS TIMESTAMP(3)));
CREATE TABLE pacing (advertiser STRING, local_day DATE, as_of TIMESTAMP(3), spent BIGINT, projected BIGINT, PRIMARY KEY (advertiser, local_day));

INSERT INTO pacing
SELECT advertiser, CAST(clicked AS DATE), FLOOR(MAX(clicked) TO HOUR) + INTERVAL '1' HOUR, SUM(amount), SUM(amount) * 24 / (HOUR(MAX(clicked)) + 1)
FROM charges
GROUP BY advertiser, CAST(clicked AS DATE);
