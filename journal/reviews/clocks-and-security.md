# An independent review of the fixes for clocks, security, deployment and resuming a job

## Tests that were changed

| test | verdict |
| --- | --- |
| `sim/src/check/time.rs` | Looser in two places, and rightly. A record in doubt has no time of acknowledgement, but any later acknowledgement still bounds it. A step back of under ten seconds needs an acceptance between its two records that came from far ahead, or from where another had set the time far back, and ended within two seconds of the later one. It is stricter in that an acceptance excuses only its own step. Unit tests hold the nearest shapes that must fail. |
| `kafka/misrouted_clients.rs` | As strict. Only the order of two signals changed. |
| `tagline/tests/billing.rs` | As strict. All three processes must still succeed. A run is repeated only if one says that it missed the start, which is before any load. |
| `test_bounds.py` | As strict. The second round adds to the history that is judged, and over ten moves are still demanded. |
| `test_small_print.py` | As strict. It wanted one of four moves to leave the task running, and still does. Moves with a suspicion do not count either way, and it fails if none counts. |
| the probes for ports | No assertion changed. |

## What was attacked

| what | found |
| --- | --- |
| A workload's last heartbeats after an outage | [They closed nothing](../bugs/heartbeats-after-an-outage.md). Fixed. |
| A jump of a worker's monotonic clock | It cut `history` short. [Fixed](../bugs/one-monotonic-clock-jumps.md). |
| Loops whose length a Kafka client chooses | [Four more](../bugs/long-loops-freeze-the-kafka-door.md). Fixed. |
| An absurd `ts` that is copied into the Kafka timestamp | It holds its producer up. [No safe way](../bugs/clocks-stand-still.md) was found to tell it from clocks that stood still. |

The rest was only read, and no test was written for it:

- **The stopwatch's grace.** A leap counts only if the monotonic clock and most wall clocks both make it within ten seconds.
- **A long pause with a dead peer and one slow clock.** The dead peer's last clock is then the median, so the logged time is behind by the pause until one of the
  two faults ends. Nothing is deleted or rejected for that. After a pause of an hour, a job's input is refused.
- **A move between shards.** It raises the logged time and leaves the steady time alone, so it lets no leap through.
- **A late repeat of `clock accept`.** It can take a new step of under five minutes for the one that was confirmed, and no larger one.
- **The lapse of groups' offsets, decoy salts, edits by changed users, half-done logins, the mode of a secured folder, seeks by writers, compression headers,
  the catalog's size, `deploy/cluster` and resuming a job.** Nothing was found.
