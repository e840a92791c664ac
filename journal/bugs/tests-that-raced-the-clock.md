# Some tests could fail on a slow machine although the system was right

These were found by reading. None was seen to fail, and none of the changes touches what a test demands of the system.

| test | the race | the change |
| --- | --- | --- |
| `kafka/strays.rs`, two tests | The leader was frozen before the other follower. Between the two signals, the node under test could really be elected. | The leader is frozen last. |
| `billing.rs`, the runs over three processes | Each process had to be ready within 10 s, and refuses to start otherwise. | On that refusal alone, the run is set up again on a new cluster, with more notice. Any verdict is final. |
| `test_bounds.py` | It wants more than ten moves among its faults, and how many fit depends on the machine. | If there were too few, the faults go on for another round, and all of it is judged. |
| `test_small_print.py`, the moved task | A worker that is falsely suspected restarts its tasks, and that could happen in each of four moves. | A move counts only if the controller gave nobody up during it. There are still four. |
