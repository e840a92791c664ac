# The marathon: all features against each other

Nearly all faults of the last features were found where two of them met, while CI was green. [The marathon](../audit/README.md#the-marathon) already ran billing, SQL, sinks and lookups under an operator and faults,
as [its first review](reviews/promises-with-sql-and-sinks.md) tells. It knew nothing of adjustments, binary formats, chains, replacements or transactions. Its last release was this build held to an older format, and CI did not run it.

## How each feature got an exact judge

The judge accepts no excuse, so each feature needed traffic whose right answer does not depend on timing.

| Feature | What makes its answer exact | What that leaves out |
| --- | --- | --- |
| Adjustments | An advertiser's first is a deposit far above all its clicks, and an overdraft is far below. So the order among clicks decides nothing, and `rejects` must name exactly the overdrafts and the repeats with another amount. | A refund that only its own click covers |
| Avro and Protobuf | Each record takes a random format, and each version of a schema has its fields in another order. Readers know only what the registry gives them. Schemas change after a backup, so the restore loses some. | Nested types, and a followed registry |
| A chain | One-second windows feed a filter, which feeds four-second windows that allow no lateness. Any late row is a reject, and fails the run. | Windows over billing's `charges`, whose lateness would have to cover a full disk |
| `sql --replace` | Each edition has another condition that every row meets, and perhaps another output format, so lost state shows as a wrong sum. One job writes its edition, which shows that the replacement took effect, and in order. One is interrupted just before each restore's backup. | Replacements that drop state |
| Transactions | Two groups, one of librdkafka and one of franz-go, each turn every transfer into two entries that name their transaction. They abort one in five, and record what they were told. A SQL job sums the entries. | Java, and transactions of megabytes |
| Full disks | Ballast fills the quota while all of the above goes on. | A file system that another program fills |
| The upgrade | The real 0.5.0 starts billing, nine SQL jobs and the sinks. The new features begin after `upgrade finish`. | Faults other than kills while both releases run |

A judge that has never failed shows little. So every right run ends with about 53 forgeries of its own record, each of which must break a named promise. Each is given only to the part of the judge that should object, since a whole verdict takes seconds.

## The short form

It has two runs side by side, because an upgrade and a restore in turn would not fit into four minutes on a busy machine. Its seeds are fixed, and only its timing varies.

The first version called `tagline wait` after each restart of the upgrade, as the manual says. That took up to 150 s for twelve restarts, and failed once in three runs: at a load of 300, one node's syncs took over 100 ms,
the node rightly avoided leading, and `wait` said so for two minutes. That is a verdict on the machine. With `--hasty`, the short form waits only until the process is up, all replicas are in sync and all tasks run. The next restart thus comes sooner, and the upgrade takes about 25 s.
The long form [still calls `tagline wait`](reviews/changed-tests-for-format-22.md), as it always has.

## Runs

All were on one machine of 32 cores that others kept at a load of 100 to 360, with a release build of `5e605ce1` unless another is named. Records are those that the marathon's producers sent.

| Run | Records | Charges | Result |
| --- | --- | --- | --- |
| The marathon as it was, seed 100, three rounds | 432,377 | 60,474 | right |
| Seed 1, one round | 41,090 | 6,477 | right |
| Seeds 2 and 12, from 0.5.0 | | | not judged: A |
| Seed 11, eight rounds | | | not judged: B |
| The short form with `tagline wait`, three times | | | right twice, and then as above |
| Seeds 14 and 15, and two runs of the short form | | | stopped by hand, to spare the machine |
| The short form, five times running | 47,000 to 85,000 each | | right, in 143 to 184 s |
| The short form, a sixth time | | | right |
| Seed 14 again, from 0.5.0, with three restores and three recoveries | 617,942 | 94,587 | right, with 6,426 transactions |
| Seed 15 again, with 26 replacements, 27 moves, three restores and three recoveries | 567,766 | 88,185 | right, with 8,483 transactions |
| The short form on `72f1652b`, whose transactions take four rounds | | | right |
| The short form on `019fcce7` | | | C |

- **A. A replacement was refused.** No job of 0.5.0 whose state has a time from `TO_TIMESTAMP_LTZ` could be replaced with that state, even by its own statement. That was so for windows, sessions, joins by time and top-N.
  The same statements kept their state if this build had started them. The likely cause is that the function has been corrected, and the manual says that such operators need `--allow-drop`. Nothing is lost, since the command changes nothing. The marathon leaves those jobs alone after an upgrade.
- **B. An emptied node had not copied its 200 MB after 130 s,** in a recovery at a load of 300. Its log says that copying had slowed down for the commits' sake, and both peers said that they got too little CPU time.
  Started again without traffic, it finished in 17 s. So the throttle is the likely cause, and not a stall.
- **C. Billing panicked as soon as it had adjustments and forwarded an event.** Both runs failed at the upgrade that adds adjustments. `103b0a0a` had marked a variant of a forwarded item's header as new in format 22,
  but that header is encoded outside any format, where such a variant is refused. `d349eae0` is the fix.

## Refunds that only their own clicks cover

With `--refunds-in-full`, some advertisers have one click. Once that is logged, each asks for one micro too much and then for what it paid.
On `72f1652b`, before adjustments were judged in the order of the log, seed 21 with kills and restarts of jobs wrongly rejected 14 of these refunds, and the judge said so.
On `06890400`, which has that order and the fix of C, [seeds 47102 and 47103](audit.md#the-check-of-the-feature-round) were right with it. CI's short form has not been tried with it, so it is off by default.
