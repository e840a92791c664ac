# A followed registry that was six seconds behind lost clicks

Fixed. It was found by the review of older known issues (KI-4), and the case is [`registry-behind-one-url-loses-clicks`](../../tests/cases/registry-behind-one-url-loses-clicks).

**How it showed.** The registry had one URL. All 20 acknowledged clicks with a new schema were rejected.

**The cause.** A denial was believed after two seconds, which was a guess.

**The fix.** Registries give out ids in order. So a denial is believed only if a server has just shown a higher id, three times in turn, since each request may reach another server. Otherwise the task waits, as [after a restore](restore-that-loses-a-schema-loses-later-clicks.md). A longer time would have been another guess.

**The test** is `Following` in `tests/schemas/test_readers.py`.

**The cost, and what is left.** A stray id just above the registry's highest, or a stray guid, stops its task until an operator gives it up. One below costs up to ten requests, and not one. A balancer that sends just the denied requests to a lagging server, for two seconds and three rounds, still loses records.
