# A second jump of the clocks inherited the wait of the first

Fixed. Audit run 806 showed it. The case is [`two-short-clock-jumps-close-windows-early`](../../tests/cases/two-short-clock-jumps-close-windows-early), and the test is `a_second_leap_gains_nothing_from_the_wait_of_the_first` in `stream/tests/jobs/clock_leaps.rs`.

Two jumps of 55 s, which lasted 5 s and 7 s, closed a window 11 s early and split it into hundreds of rows. Billing's task kept the first slice of a leap and asked the shard once, 25 s later. The clocks were wrong again just then.

The task now looks at every later slice of that shard. One that shows the clocks put back ends the wait, and one that shows a further leap starts it again. Billing's feeds have a tick at least every three seconds, so they are never quiet.
A plain source had a like fault: it counted a further leap as time that had passed.

Each task still judges a leap for itself. A verdict that the shard stores with its records would replace `clock_jump.rs`, and is not built. Until then, a source without ticks can miss a correction that no record shows.
