-- A user may see an advertiser three times in any hour. `capped` says until when each user who has reached that is capped.
-- It reads billing's impressions, which need a field `user`. An ad server follows the stream, or looks a key up over HTTP.

-- What an hour has not touched is forgotten, so state is bounded however many users there are.
SET 'table.exec.state.ttl' = '1h';

CREATE TABLE impressions (advertiser STRING, `user` STRING, shown AS PROCTIME());
CREATE TABLE capped (advertiser STRING, `user` STRING, `until` TIMESTAMP(3), PRIMARY KEY (advertiser, `user`) NOT ENFORCED);

INSERT INTO capped
SELECT advertiser, `user`, `until` FROM (
  SELECT *, LAG(shown, 2) OVER (PARTITION BY advertiser, `user` ORDER BY shown) + INTERVAL '1' HOUR AS `until`
  FROM impressions WHERE `user` IS NOT NULL
) WHERE `until` > shown;
