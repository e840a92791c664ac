# A setting that equalled its default was forgotten

**Found by** a model that read public bug reports of other Kafka-compatible brokers, and tried them on release 0.5.0.

**How it showed.** A topic that was given `cleanup.policy=delete`, `retention.ms=604800000` or `min.insync.replicas=2` described them as defaults. Kafka 3.9.1 describes them as the topic's own.
Tools that keep topics as code compare just those, so they would plan the same change for ever. None was run.

**Cause.** `DescribeConfigs` inferred a setting's source from its value.

**Fix.** Each setting that a Kafka client makes is also listed by name in the stream's `inert_settings`. Its value is kept only where it has its effect, so `stream alter` cannot leave a stale copy.
No new format is needed: release 0.5.0 keeps names there that it does not know, and ignores them. `DescribeConfigs` also gives each setting's type now, and `min.insync.replicas` must be a whole number.

**Test.** `a_setting_that_equals_its_default_is_the_topics_own_until_it_is_reset`.

**What remains.** If a default value was set by `tagline stream`, or before this fix, it is still described as a default until a Kafka client sets it again.
