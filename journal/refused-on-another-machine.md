# CI passed here and failed on another machine

**Decision.** Four weaknesses were removed, and CI now reports the health of the machine that it ran on. The failure itself was never reproduced whole, so its cause is not proven.

## The problem

A commit passed all of CI in 1,221 s. On another machine it took 1,586 s, and `sql`, `chaos-random` and `chaos` failed. Only the end of the output was kept.
It had nothing of `sql`. In both chaos runs, no new connection reached any node for over two minutes, while the nodes went on using about half a core. No answer was wrong.

## What was tried

Each trial is `tagline chaos --seed 1`, disturbed from its ninth second.

| guess | trial | outcome |
| --- | --- | --- |
| Too few open files | `ulimit -n` of 1,024 and 512 | The first passes. The second fails with other messages. |
| A full table of tracked connections | Looked at the machine | It tracks none. |
| The disk stalls | The data's device frozen for 45 s | Only a restarted node is deaf. But the proxy's one blocking `connect` backed off, and kept that node away for 27 s after the thaw. |
| All nodes pause, or the test does | `SIGSTOP` for 15 s | It recovers. Both queues of 128 calls overflow, and the test has 940 threads. |
| The test gets little CPU | Confined to one core | It fails, because restarted workers stay down for 50 s. |
| The machine is merely busy | A load average of 100, and no other disturbance | The median charge takes 33 s, against 0.3 s. |

The last trial led to the main find. **A worker needed 2.4 s of CPU to start**, against 0.4 s in release 0.5.0, and was deaf meanwhile.
It probes each stored type to compute its jobs' fingerprints. `Packed` has a hand-written reader, so each use of it is probed with 1,024 forced values, and each of those walked every variant of the enum around it.
Billing's third version added variants that hold a `Packed`, so the cost grew with their square.

## The changes, and what each gains

| change | gain |
| --- | --- |
| A forced value is tried only in its own variant, and such passes keep no notes that nobody reads | 2.44 s of CPU became 0.29 s, with the same fingerprints. With the next two changes, the busy machine's median fell from 33 s to 0.15 s. |
| The proxy is asynchronous | With the test confined to a crowded core for 45 s, the old one failed and the new one passed, in one run each and before the first change. |
| Nodes listen with the kernel's longest queue, and not with 128 | A pause of 2.7 s filled the old queue. Not timed by itself. |
| CI writes back unwritten pages at 256 MiB | Copying 25 GB held up a starting cluster for up to 25 s, on a kernel that gathers 12 GB before it writes. The slow workers had a part in that figure. |

Caching the probe of `Packed` across types would have been faster still. It was not built, because a fingerprint could then depend on the order in which types are probed.
Running a failed step again after a stall was rejected, since it would hide faults.
