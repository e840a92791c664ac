# Nodes refused producers before they freed their waste, and logged nothing

**How it showed.** In the case `refuses-producers-before-it-reclaims`, nodes called themselves full, on and off, while the live data fitted.

**Cause.** A node waited 15 s and until half of a file was dead before rewriting it. It became eager only at the level at which producers are refused, so it stayed there.

**Fix.** It becomes eager earlier, by as much again as the room that is kept for markers, or by an eighth of what it uses if that is more (`Folder::is_nearly_full`).
It also logs a warning when it becomes full, and a line when it has room again, at most one in five seconds.

**Test.** `waste_is_freed_before_space_goes_low`, in `crates/store/tests/store/space.rs`. No test checks the log lines.

**Cost.** A nearly full node rewrites more: up to seven bytes for each that it frees.

**The long run.** Billing ran for 25 minutes at 500,000 events/s, with the default attribution and a quota of 15 GiB, at `e0ea3be`. The folders were in memory, and the processes had priority over other work on the machine.
All 15,000,000 charges were right, p99 was 8.6 ms, and no second had fewer than 492,000 acknowledgements. But the folders, which keep every output, reached the line of 14 GiB in the last minute,
and **nodes called themselves full three times, for at most 5 s each**. The live data was not measured. An earlier try without that priority was starved of processors, and its driver gave up after ten minutes.

The nodes spent twice their usual processor time on rewriting by then, and took tables oldest first, however little each freed. A nearly full store now takes the most wasteful first,
which `a_nearly_full_store_first_rewrites_what_frees_most` shows. That did not cure it. The same run at `5a7f836`, on a busier machine, had every answer right and a p99 of 14.5 ms,
but **each node called itself full five or six times in the last 200 s**, for about 5 s or less. One charge waited 1.4 s, and the slowest second had 469,000 acknowledgements.

**Rewriting used up the room.** A rewrite's inputs are freed only once a manifest is saved. That waited for up to a second, while one rewrite followed another.
A store with a quota of 32 MiB and 9 MB free, which took no writes, went down to no byte free after a trim. A nearly full store now saves a manifest after each rewrite, before it starts the next.
`a_burst_of_rewrites_does_not_use_up_the_room_of_a_nearly_full_store` shows it. The cost is one more manifest for each table that such a store rewrites, and up to one in each round of 250 ms. It has not been measured.

**Small waste stayed.** Up to an eighth of a file could be waste, so live data that only just fitted could still fill a disk.

**A lower threshold failed at first.** It was one part in 32, from when three quarters of the margin were used until space was very low. All figures are from a store with a quota of 32 MiB on a simulated disk.

| what counted as waste | result |
| --- | --- |
| All that the segments hold beyond the live slices | The expected failure passed. But the overhead of pages counts too, so a store in which nothing was dead rewrote 18 MB, and became critically short of space after 22 MB of writes instead of 29 MB. |
| Only slices that were trimmed | The expected failure passed, but an idle store went from plenty of room to none while it rewrote 20 MB to free 2 MB. That led to the fix above. |
| The same, with that fix | The expected failure failed again. An idle store that had room still became low for a while, when only every other table had waste. |

The last of the room is too little to rewrite in, since a segment is freed only when every table that shares it has been rewritten. A lower threshold would have to begin earlier, and cost up to 31 bytes for each that it frees. It would narrow the range and not close it.

**What cured it.** Once half of the margin is used, a store that has nothing better to rewrite takes tables of which one part in 32 has been trimmed. That alone still failed the test, by 110 KB, and this time we looked at why.
A table was written over a spare file of up to a quarter more than its size, and nothing counted that slack as waste. Rewriting 16 MB to free a tenth of it freed about 300 KB.
A store that could not double in size now takes only spares that are no longer than the table. With both changes `waste_of_under_an_eighth_does_not_get_producers_refused` passes.

**What remains.** One part in 32 may be waste, and so may up to an eighth of a segment whose slices died before they were indexed. The rate of rewriting is limited. The long run was not repeated.
