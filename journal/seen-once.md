# Leads from single runs

Each of these was seen in one run or a few, and has no case. None is known to be cured. They were listed among the known issues under these ids.

| Id | What was seen | What has been tried since |
| --- | --- | --- |
| KI-94 | With 56 million impressions, workers [went a quarter over `--memory`](state-on-demand.md). A node near its quota [refused producers](bugs/refuses-producers-before-it-reclaims.md) while its live data fitted. | Both got a fix, but neither long run was repeated. |
| KI-95 | A few long runs under heavy load fell 90 s behind, or stalled once. | [Some](cold-state.md) [of them](forwarding.md#figures) ran on a machine whose load was over 100. |
| KI-140 | In a run with power cuts on five nodes, a live librdkafka consumer of `charges` got 25,680 of 217,184 rows, while a new one read all. It had `auto.offset.reset=error`, so a false `OFFSET_OUT_OF_RANGE` would explain that. | That run did not log the consumer's errors. Eight more runs did, and none repeated it. |
