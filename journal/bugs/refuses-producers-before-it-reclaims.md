# Nodes refused producers before they freed their waste, and logged nothing

**How it showed.** In the case `refuses-producers-before-it-reclaims`, nodes called themselves full, on and off, while the live data fitted.

**Cause.** A node waited 15 s and until half of a file was dead before rewriting it. It became eager only at the level at which producers are refused, so it stayed there.

**Fix.** It becomes eager earlier, by as much again as the room that is kept for markers, or by an eighth of what it uses if that is more (`Folder::is_nearly_full`).
It also logs a warning when it becomes full, and a line when it has room again, at most one in five seconds.

**Test.** `waste_is_freed_before_space_goes_low`, in `crates/log/tests/store/space.rs`. No test checks the log lines.

**Cost.** A nearly full node rewrites more: up to seven bytes for each that it frees.

**The long run.** Billing ran for 25 minutes at 500,000 events/s, with the default attribution and a quota of 15 GiB, at `e0ea3be`. The folders were in memory, and the processes had priority over other work on the machine.
All 15,000,000 charges were right, p99 was 8.6 ms, and no second had fewer than 492,000 acknowledgements. But the folders, which keep every output, reached the line of 14 GiB in the last minute,
and **nodes called themselves full three times, for at most 5 s each**. The live data was not measured. An earlier try without that priority was starved of processors, and its driver gave up after ten minutes.

The nodes spent twice their usual processor time on rewriting by then, and took tables oldest first, however little each freed. A nearly full store now takes the most wasteful first,
which `a_nearly_full_store_first_rewrites_what_frees_most` shows. The long run has not been repeated since.

**What remains.** Up to an eighth of a file may be waste, and the rate of rewriting is limited, so live data that only just fits can still fill a disk.
`known_issue_waste_of_under_an_eighth_gets_producers_refused` shows that. A lower threshold for the last of the room has not been tried.
