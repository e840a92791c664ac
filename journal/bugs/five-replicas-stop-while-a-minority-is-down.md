# One clean restart stops a group of five that has lost two

Open. A test of the core found it. The case is [`five-replicas-stop-while-a-minority-is-down`](../../tests/cases/five-replicas-stop-while-a-minority-is-down).

With two of five nodes dead, a third was restarted with SIGTERM, and 0 of 100 records were acknowledged in 60 s. One dead and two restarted together does the same.

`is_sound_in_steady_trio` in `node/src/replica/rejoin/clean_stop.rs` believes a clean stop only in a group of three. No fix has been tried. The lead is two witnesses, both of which must show the record of the stop.
