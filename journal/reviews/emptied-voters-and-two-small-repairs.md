# A review of emptied voters, Java's second filter and librdkafka's claimed release

The reviewer wrote none of the three commits, and found no bug in them. No real process or client was run.

## `f6272f6`: a voter that is not a founder, and whose log is empty, has lost it

We looked for a shard that this stops in ordinary life. The new branch was made to report whenever it was taken. It did so in the commit's own tests, and in none of these runs, which all passed:

- 2,615 runs of six moves each, with one, three or five replicas. Many moves went back to nodes that had just deleted their copies, and some had a node cut off.
  Some or all nodes lost power as the group became joint, as it ceased to be, or at a random moment, and often one replica was wiped meanwhile.
- 1,385 such runs in which that disk went back to the cluster's first second instead. The program for both was not kept.
- 300 seeds each of `simulate log`, `restore` and `minority`.

By reading, it loses no record, since it only makes a replica doubt itself more. A newcomer gets its vote only after it has stored committed entries. A node that has left and is asked back takes the newest members
that it is told of, and must hear from the present voters first. A newcomer that restarts before it knows of its vote reports an empty log although it has entries, so it may be counted as damaged. That ends once a leader
or a candidate tells it what has committed, and the stranded replica polls again.

## `6925ba2` and `89ea4b8`

These were only read. A batch is compared with both filters, each under its own bound, so no retry is missed. The choice of filter rests only on logged values, so replicas agree.
librdkafka 2.1 to 2.4 use the same version of Fetch as 2.0, but a client that names the epoch 0 when it has none is still refused until it has checked. Only one that names -1 is served after ten seconds.

## The changed tests

| test | verdict |
| --- | --- |
| `known_issue_two_disks_that_are_mounted_over_folders_that_have_caught_up_lose_no_record` | Its replacement is accepted. The old test demanded a record that no mounted disk has. The new one demands that the shard stops, stays stopped across restarts, and has every record once the folders are back. Its scene has another leader, so we ran the old scene too, with seven timings. The record was acknowledged and the shard stopped in each. Founders still have an expected failure, but an old disk with an earlier copy has none of its own. |
| `largest_window` | As strict. The window is larger than before, with both filters in use. |

`89ea4b8` only added tests.

## `simulate room --seed 7032`

This was none of the known issues. The [test asked too much](../bugs/room-run-ends-before-its-last-trim.md) of a follower that kept records had filled, and this reviewer corrected it.
