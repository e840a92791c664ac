-- Every hour, what each advertiser has spent since midnight in New York, and what that comes to by the day's end at the same pace.
-- It reads billing's charges.

SET 'table.local-time-zone' = 'America/New_York';

CREATE TABLE charges (
  advertiser STRING, amount BIGINT, ts BIGINT,
  clicked AS TO_TIMESTAMP_LTZ(ts, 3),
  WATERMARK FOR clicked AS clicked - INTERVAL '1' MINUTE
);
CREATE TABLE pacing (advertiser STRING, as_of TIMESTAMP(3), spent BIGINT, projected BIGINT);

INSERT INTO pacing
SELECT advertiser, window_end, SUM(amount), SUM(amount) * 24 / TIMESTAMPDIFF(HOUR, window_start, window_end)
FROM TABLE(CUMULATE(TABLE charges, DESCRIPTOR(clicked), INTERVAL '1' HOUR, INTERVAL '1' DAY))
GROUP BY advertiser, window_start, window_end;
