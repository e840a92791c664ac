# An administrator who had logged in could vouch for a node, but not give up its lost records

**How it showed.** It was found by reading, and has no case. `tagline node vouch` ends by giving up the records that every replica has lost. On a secured cluster that step was refused, unless the command had a member's certificate.

**Cause.** The screen refuses each command that it does not list, and it did not list `AcceptLoss`.

**Fix.** A user with `--admin '*'` may send it for the tags of streams. The leader still takes it only for ranges that it reports as lost.

**Test.** `only_an_administrator_gives_up_lost_records_and_only_those_of_streams` in `crates/security/src/authorizer.rs`.

**Cost.** None.
