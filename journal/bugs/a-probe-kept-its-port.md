# The tests' probe for free ports could keep the port from its user

**How it showed.** `a_one_way_cut_holds_one_direction_until_it_heals` failed in CI with "Address already in use", when it bound a port that `free_ports` had just returned.

**Cause.** The probe was a listening socket. When another thread spawned a process at that moment, the child held a copy of it until its exec, so the port was still taken after the probe had closed.

**Fix.** The probe binds with `SO_REUSEADDR` and does not listen. It still fails on a port where something listens, and a copy of it keeps nobody out. The Python tests' probes had the same fault, and share
`tests/ports.py` now, but for the audit, which stands alone. The deploy and examples suites picked ports without any check, and use it too.

**Test.** `a_probe_that_lives_on_in_a_child_keeps_nobody_from_the_port`, in `crates/testbed/src/cluster/local.rs`.

**Cost.** None. Only tests changed.
