# `tagline wait` passed a node that clients could not reach, if it was also slow

**Found by** a tester's review of [the one rule for absences](../one-absence.md), before any release had it.

**How it showed.** A node had lost its Kafka clients, and `wait` failed. Once its syncs also took 30 ms, `wait` returned, so a rolling restart would have gone on.

**Cause.** A node names one symptom, and slowness ranked above lost clients. That did no harm until `wait` began to excuse slowness.

**Fix.** Lost clients now rank above everything but a hung disk, which `wait` sees anyway. Such an absence also stops growing at 30 s, or earlier relapses could have made `wait` fail for 810 s after the clients were back.
A second field in the node's status would not have been sent during an upgrade, when it matters most.

**Cost.** While a node was both slow and out of its clients' reach, the controller heard only of the clients, and left tasks on its machine. From format 23 on, the status has that second field after all, and the node's beat names the slowness.

**Tests.** `health::tests::slow_syncs_do_not_hide_lost_clients_…`, and the case of this name.
