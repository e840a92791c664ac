# Nodes refused producers before they freed their waste, and logged nothing

**How it showed.** In the case `refuses-producers-before-it-reclaims`, nodes called themselves full, on and off, while the live data fitted.

**Cause.** A node waited 15 s and until half of a file was dead before rewriting it. It became eager only at the level at which producers are refused, so it stayed there.

**Fix.** It becomes eager earlier, by as much again as the room that is kept for markers, or by an eighth of what it uses if that is more (`Folder::is_nearly_full`).
It also logs a warning when it becomes full, and a line when it has room again, at most one in five seconds.

**Test.** `waste_is_freed_before_space_goes_low`, in `crates/log/tests/store/space.rs`. No test checks the log lines.

**Cost.** A nearly full node rewrites more: up to seven bytes for each that it frees.

**What remains.** Up to an eighth of a file may be waste, and the rate of rewriting is limited, so live data that only just fits can still fill a disk.
The run of 25 minutes at 500,000 events/s under a quota of 15 GiB has not been repeated.
