# The rolling upgrade from 41a63c04 must go on holding

`release-is-upgraded-while-it-runs` shows no bug. The independent test of upgrades wrote it on 2027-01-08 to guard the upgrade and its way back.
It held although [upgraded replicas halted](upgraded-replica-differs-from-its-old-peers.md) beside a compacted topic, so run that case with it.
