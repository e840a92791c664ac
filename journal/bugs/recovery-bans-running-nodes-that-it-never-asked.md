# A recovery banned running nodes that it had never asked

The independent test of backups and recovery on 2027-01-08 found it, with the case `recovery-bans-running-nodes-that-it-never-asked`. The command was given a node that had been off while three others were added. Its plan went on from that node's obsolete logs, the newer nodes exited as given up, and a healthy shard served 0 of 1,000 records.

**Cause.** Only the controller called on nodes that had fallen out of touch. Without one, nothing told the old node of the new ones, so the survey never reached them.

**Fix.** A node that has reached no controller for a second sends its topology to the listed nodes that it does not hear from, five a second (`node/src/introductions.rs`).
The receiver acts on a stranger's topology only under the old rule, since a restore may have undone it. But it always shows it in a survey, so the command asks those nodes too.
No message is new, so this works in every format.

**Test.** `nodes_that_were_off_lead_a_survey_to_those_that_were_added_meanwhile`.
