# Restored and migrated tables had no parity

Fixed. A test of the log found it. The case is [`restored-tables-have-no-parity`](../../tests/cases/restored-tables-have-no-parity): after a restore, one changed bit in each table left 0 of 10,000 records.

A store wrote parity only once it had been told of format 22, and only a running node told it. Restores, migrations and the cut that a store begins as it opens never did.

No cluster runs below format 22 any more, so a store now writes parity from the moment that it opens. The tests in `store/tests/store/index_damage.rs` no longer turn it on, and would fail without the fix.
The store's other tests had all run without parity. Those that count bytes, or need a bad page to stay bad, still do, through `StoreConfig::has_parity`. Tables that 0.6.0 restored gain parity only when they are rewritten.
