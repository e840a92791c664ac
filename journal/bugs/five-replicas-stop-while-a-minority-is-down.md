# One clean restart stops a group of five that has lost two

A test of the core found it. The case is [`five-replicas-stop-while-a-minority-is-down`](../../tests/cases/five-replicas-stop-while-a-minority-is-down).

With two of five nodes dead, a third was restarted with SIGTERM, and 0 of 100 records were acknowledged in 60 s. One dead and two restarted together does the same.

`is_sound_in_steady_trio` in `node/src/replica/rejoin/clean_stop.rs` believes a clean stop only in a group of three.

**Fix.** From format 23, a process that ends without a reboot leaves [a note that proves its disk](../crash-notes.md), in a group of any size.

**Tests.** The case, and `a_group_of_five_goes_on_after_any_restarts_that_leave_two_others_running` in `crates/sim/tests/simulator/crash_notes.rs`.

**What remains.** A reboot of the third machine still stops the shard. The lead for that is two witnesses, both of which must show the record of the stop.
