# The simulator's check of logged time failed on runs that were right

**How it showed.** `simulate log` failed on seeds 770000108771, 770000401111 and 770000405964 at 76aff74, with "time goes from … to …".

**Cause.** The check was wrong. The logged time may go back when an operator accepts the clocks, but not for a record that had been acknowledged
before that. The check took the moment at which a sender was told "outcome unknown" for an acknowledgement, though such a record may be stored at
any later time. It also refused a rarer run that is right: the time goes far ahead, and is set back to a good clock that is a second slower than the first.

**Fix.** The check works out between which moments each record was stored: after it and all earlier records were sent, and before it or any later one
was acknowledged. A step back needs an acceptance between its two records. That is stricter than before, when one acceptance excused any number of
later steps. A step of under ten seconds is excused only if that acceptance came from far ahead, and ended within two seconds of the later record.

**Tests.** The three seeds passed with only this change. Seeds play differently whenever the log changes, so `crates/sim/src/check/time.rs`
has each shape as a unit test, beside the nearest shapes that must still fail.

**Cost.** None.

**A later review.** The check was changed once more, to let a time that a replica was seen at stand in for a record. An independent review found that one excused step could then hide a second.
Now every step back between the two records must be excused, and a unit test shows it. Neither version checks that producers are refused while the clocks are in doubt.
