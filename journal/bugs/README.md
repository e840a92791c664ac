# Bugs

Each bug that has been worked on since `76aff74` has a page: how it showed, what caused it, how it was fixed, which test shows it and what the fix cost.
A page is marked *open* if the [known issues](../../docs/known-issues.md) list something that remains of its bug.

## Billing

- [One odd half second made a node forget a producer's backlog](idempotent-impressions-wait-past-the-grace.md)
- [The first rule for a backlog inside a producer was wrong in five ways](backlog-is-unseen-after-a-quiet-spell.md)
- [A clock step at an election lost charges](clock-step-at-an-election-loses-charges.md)
- [What went wrong](copy-of-billing-holds-impressions-past-the-grace.md)
- [What went wrong](crash-while-state-moves-drops-charges-from-spend.md)
- [Clicks went unbilled when a rack was cut off](cut-off-rack-loses-no-charge.md)
- [With an attribution of hundreds of millions of years, billing charged clicks that came before their impression](huge-attribution-charges-early-clicks.md)
- [What went wrong](lasting-push-back-loses-clicks.md)
- [Impressions in small batches fall behind their clicks under slow syncs](merged-impressions-wait-past-the-grace.md)
- [The MirrorMaker settings in the guide were not safe](mirrored-aborted-clicks-are-charged.md)
- [A move of state lost an impression whose fingerprint collided](move-loses-a-colliding-impression.md)
- [One click stopped the invoices](one-click-stops-the-invoices.md)
- [The waiting clicks of one impression id were all released in one commit, which killed each worker in turn.](one-hot-impression-id-kills-every-worker.md)
- [Clicks aged while their impressions waited in front of `tagline stream write`](piped-impressions-wait-past-the-grace.md)
- [What went wrong](repartition-restarts-the-grace-of-waiting-clicks.md)
- [A rescale brought back removed entries whose fingerprints collided](rescale-brings-back-colliding-entries.md)
- [A rescale charged clicks that had been judged too late](rescale-charges-clicks-judged-too-late.md)
- [Whether a reused impression id was billed depended on pacing, and so on memory.](reused-impression-id-depends-on-pacing.md)
- [What went wrong](second-repartition-charges-old-input-again.md)
- [What went wrong](shortened-grace-frees-nothing-after-a-long-one.md)
- [Each repeat of an expired impression went through all the clicks that waited for its id, which stalled the worker for hours.](stale-repeats-of-one-impression-stall-a-worker.md)
- [Each election put stamps two seconds further ahead, and refunds were misjudged](clean-stop-of-all-nodes-gets-covered-refunds-rejected.md)
- [Late clicks go unbilled under an explicit grace](cut-off-tracker-leaves-clicks-unbilled.md) *(open)*
- [`job explain` counts a charged click as waiting](explain-counts-a-charged-click-as-waiting.md)
- [The guide's invoices took in the next month's clicks, and billed some twice after a restore](januarys-invoice-has-februarys-clicks.md)
- [A link that drops only large packets stalls billing](link-that-drops-large-packets-stalls-billing.md)
- [Moved clicks outstay a shortened grace](moved-clicks-outstay-a-shortened-grace.md)
- [A new task gives up state for a shortage that is over](new-task-acts-on-a-shortage-that-is-over.md) *(open)*
- [One full disk of three makes billing forget its charges](one-full-disk-makes-billing-forget-its-charges.md)
- [The example of daily pacing left out a late charge](pacing-leaves-out-a-delayed-charge.md)
- [A refused impression is reported as never seen](refused-impression-is-reported-as-never-seen.md)
- [An id that is used again loses one of its impressions](repartition-drops-an-impression-whose-id-was-used-before.md)
- [A repartitioning charges impressions twice](repartition-during-archiving-charges-twice.md)
- [A repartitioning fills the disk with its own state, and never ends](repartition-fills-the-disk-with-its-own-state.md)
- [The example's fraud filter stopped `spend`, and lost count when it was replaced](replaced-fraud-filter-loses-count-of-clicks.md) *(open)*
- [An impression that is sent again gets a covered refund rejected](resent-impression-gets-a-covered-refund-rejected.md)
- [`status` said that all adjustments were rejected, where half were](status-miscounts-rejects-after-a-takeover.md)
- [A takeover during a repartitioning charges impressions twice](takeover-in-a-repartition-charges-twice.md)
- [Impressions beyond the grace keep the smallest disk full](optional-impressions-keep-the-smallest-disk-full.md)
- [Explanations stop the charges of an old job](explanations-stop-the-charges.md)
- [A copy of a forgotten impression with a later `ts` is charged again](later-copy-of-a-forgotten-impression-is-charged-again.md) *(open)*
- [After a longer `attribution`, a later copy of an impression is charged again](longer-attribution-charges-a-later-copy-again.md)
- [After an upgrade from 0.6.0, impressions within the horizon are refused](upgrade-refuses-impressions-within-the-horizon.md)
- [`no-bids` stops billing on the workers of 0.6.0](no-bids-stops-billing-on-the-last-release.md)
- [Billing reads junk and times without a zone as UTC](times-without-a-zone-are-read-as-utc.md)
- [The guide to existing topics never closes a window](existing-topics-never-close-a-window.md)
- [Records in Protobuf cannot be sent again](protobuf-views-cannot-be-sent-again.md)
- [An old impression that is sent again gets a covered refund rejected](resent-old-impression-gets-a-covered-refund-rejected.md)
- [An added node could not explain a click](added-node-cannot-explain-a-click.md)
- [An idle billing job kept the disks busy](idle-billing-job-keeps-the-disks-busy.md)

## The stream engine

- [A followed registry's lagging server made billing reject clicks for good](lagging-registry-server-loses-clicks.md)
- [After a backlog, timers fired and entries expired later than they would have live, which changed a job's results.](outage-changes-what-timers-do.md) *(open)*
- [A job's rows depended on its number of tasks](rows-depend-on-the-number-of-tasks.md) *(open)*
- [Aged timers fired early after an upgrade](aged-timers-fire-early-after-an-upgrade.md)
- [A key that is an array was not found by its slice](array-key-is-not-found-by-its-slice.md)
- [An as-of join once gave an older version than expected](as-of-join-once-missed-a-version.md)
- [A backlog took events for punctual that idleness had made late](backlog-hides-late-events-after-idleness.md)
- [A join's bulk input was held back while its partners aged](bulk-input-of-a-join-is-held-back.md)
- [Timers behind an event that waited for its state all fired in one commit.](deferred-timers-make-a-huge-commit.md)
- [Events that followed a watermark of `Time::MAX` were taken in an order that depended on timing](events-after-the-end-of-time.md)
- [`log explain` named records from before a replay's period](explain-names-records-from-before-a-replay.md)
- [`log explain` named records that the task never read](explain-names-records-that-were-never-read.md)
- [An input that was added beside an ended partition held no window open](input-added-beside-an-ended-partition-holds-nothing-open.md)
- [`log explain` and `job state --at` could call a retained position gone](inspection-overtaken-by-a-trim.md)
- [An interval join committed 256 pairs together, however wide](interval-join-commits-wide-pairs-together.md)
- [Records that were given up passed for expired ones, so a job started after them in silence](job-starts-after-lost-records.md)
- [A job stopped again at losses that had been accepted](job-stops-again-after-accepted-losses.md)
- [A new job stops for good at survivors that were given up](job-stops-for-good-at-given-up-survivors.md)
- [A job without event time reordered its output for the next job](job-without-event-time-reorders-its-output.md)
- [A join of a hot key stalled after a takeover](join-of-a-hot-key-stalls-after-a-takeover.md)
- [Lost events came again from another shard, and were counted twice](lost-events-come-again-from-another-shard.md)
- [What went wrong](more-partitions-hold-back-rows-of-closed-windows.md)
- [A partition that a rescale added was born ended](new-partition-is-born-ended.md)
- [One late event with a repeating timer killed each worker in turn](one-late-event-with-a-repeating-timer-kills-each-worker.md)
- [All pairs of one event of an interval join make one commit of any size, which a worker must hold in memory.](one-step-makes-a-huge-commit.md)
- [A window's partial aggregate of over 4 MiB stopped its job for good.](oversized-pane-stops-a-job-for-good.md)
- [A panic after a shuffle did not name the input record.](panic-after-a-shuffle-names-no-record.md)
- [The first event after a pause saw expired entries](punctual-event-sees-an-expired-entry.md)
- [Events that waited for a quiet partition killed each worker in turn](quiet-partition-kills-each-worker.md)
- [A replay was refused although its whole period was retained](replay-is-refused-for-a-quiet-partition.md)
- [A replay of a compacted input lacked its period](replay-of-a-compacted-input-lacks-its-period.md)
- [A replay lacked the start of its period](replay-silently-lacks-the-start-of-its-period.md)
- [A second call of `rejects` silenced the first](second-rejects-call-silences-the-first.md)
- [A session outstayed the watermark](session-outstays-the-watermark.md)
- [After a takeover, `split_late` behind another operator took late events to be on time.](split-late-forgets-its-watermark.md)
- [A task took ticks that came after records which it had missed](ticks-pass-a-gap-in-the-input.md)
- [A time in microseconds made a backlog late](time-in-microseconds-makes-a-backlog-late.md)
- [Sessions stayed open although every watermark had passed them](waiting-events-hold-back-another-stream.md)
- [After a shuffle, `Out::watermark` stayed at the minimum unless a timer or a window asked for it.](watermark-never-comes-after-a-shuffle.md)
- [What went wrong](window-is-written-twice-after-more-partitions.md)
- [A window over another job's output never closed](window-over-a-jobs-output-never-closes.md)
- [A quiet partition that has moved is still timed by its old shard](moved-partition-is-timed-by-its-old-shard.md)
- [A stopped job could miss the last watermark of the job before it](stopped-reader-misses-the-last-announcement.md)

## SQL

- [The last row by `PROCTIME()` was an earlier one](last-row-by-proctime-is-an-earlier-one.md) *(open)*
- [A bare SELECT ignored the grace that was set](bare-select-ignores-the-grace-that-was-set.md)
- [A bare SELECT took an outage for idleness](bare-select-takes-an-outage-for-idleness.md)
- [A batch SELECT chased a compacted table](batch-select-chases-a-compacted-table.md)
- [A key's events from one partition changed order when they took different ways through a job.](connect-reorders-one-partitions-events.md)
- [SQL read some constants as other values](constants-are-read-as-other-values.md)
- [A deletion removed another key's row](deletion-removes-another-keys-row.md)
- [A deletion with a JSON string as its key was ignored](deletion-with-a-json-string-key-is-ignored.md)
- [A window's distinct values were one stored value, and each hopping window had a copy](distinct-count-logs-its-whole-set-at-each-commit.md)
- [The distinct values of a large key made large commits](distinct-values-of-a-large-key.md)
- [Dropping an idle timeout gave one table another's entries](dropping-an-idle-timeout-mixes-up-state.md)
- [Each upsert logged all earlier rows of its key again](each-upsert-rewrites-all-earlier-rows-of-its-key.md)
- [Expiry gave wrong sums behind a join, and across a replacement](expiry-and-retractions.md)
- [The first row by PROCTIME() was a later one](first-row-by-proctime-is-a-later-one.md)
- [Seven expressions differed from Flink](functions-differ-from-flink-unlisted.md)
- [A hint was ignored](hint-with-table-options-is-ignored.md)
- [A history that was loaded newest first stalled a lookup join](history-loaded-newest-first-stalls-a-lookup-join.md)
- [Beside an idle timeout, a lookup read another table](idle-timeout-makes-lookups-read-another-table.md)
- [A join of format 20 could swap its sides](join-from-the-last-release-swaps-its-sides.md)
- [The key format json was ignored](json-key-format-is-ignored.md)
- [A key format that was added to a job was ignored](key-format-added-to-a-job-is-ignored.md)
- [A large row of a keyed table stopped its job for good](large-row-of-a-keyed-table-stops-its-job.md)
- [An old job's deletions were rejected by its own table](old-jobs-deletions-are-rejected-by-its-own-table.md)
- [An old job's statement no longer resumed it](old-jobs-statement-no-longer-resumes-it.md)
- [An old job with a plain join was not resumed by its statement](old-join-is-not-resumed-by-its-statement.md)
- [Patterns and dates differed from Flink's, unlisted](patterns-and-dates-differ-from-flink-unlisted.md)
- [A product of wide decimals rejected small amounts](product-of-wide-decimals-rejects-small-amounts.md)
- [A quoted key from SQL deleted another row](quoted-key-from-sql-deletes-another-row.md)
- [A quotient of a sum rejected small amounts](quotient-of-a-sum-rejects-small-amounts.md)
- [An INSERT that was refused for its user's rights left the stream compacted](refused-insert-makes-a-stream-compacted.md)
- [A refused script started its first job](refused-script-starts-its-first-job.md)
- [Rejected rows raised no warning](rejected-rows-raise-no-warning.md)
- [A table with another key settled on an older row](rekeyed-table-settles-on-an-older-row.md)
- [ROUND of a double lost a cent](round-of-a-double-loses-a-cent.md)
- [A script with a refused SELECT started its job](script-with-a-refused-select-starts-its-job.md)
- [A bare SELECT passed over given-up records in silence](select-passes-over-given-up-records.md)
- [A sink that was moved aside reset the totals of a job of format 20](sink-moved-aside-resets-totals-of-an-old-job.md)
- [SQL accepted options and clauses that had no effect](sql-accepts-options-without-effect.md)
- [SQL ignored a setting of no standbys](sql-ignores-zero-standbys.md)
- [An overflowing SUM stopped its job](sql-sum-overflows.md)
- [An upgrade could not add or drop a `top_n`](top-n-cannot-be-added.md)
- [A top-N of a large table logged more with each row that it held](top-n-of-a-large-table-crawls.md)
- [An aggregate that nothing reads rejected rows](unused-aggregate-rejects-rows.md)
- [An update in a SQL join scanned all rows of its key](update-in-a-join-scans-all-rows-of-its-key.md)
- [The steps of a SQL join counted the rows that they tried](update-in-a-range-join-deletes-its-row-first.md)
- [An upgrade split a group of rounded doubles](upgrade-splits-a-group-of-rounded-doubles.md)
- [An upgraded job counted Connect's rows twice](upgraded-job-counts-connects-rows-twice.md)
- [An upgraded job rejected deletions that it took before](upgraded-job-rejects-deletions-that-it-took-before.md)
- [An upserted table was left uncompacted, and expired](upserted-table-is-left-uncompacted-and-expires.md)
- [Wide decimals could not be divided](wide-decimals-cannot-be-divided.md)
- [Workers did not learn that an upgrade was finished](window-is-written-twice-after-a-finished-upgrade.md)
- [A file with CRLF deleted no key](windows-file-deletes-no-key.md)
- [A copy in a chain held a backlog's windows open](copy-in-a-chain-holds-a-backlogs-windows-open.md) *(open)*
- [Debezium's deletion failed on a column that is no key](debeziums-deletion-fails-on-a-column-that-is-no-key.md)
- [Under expiry, a sum counted a row twice and a top-N kept a dead row](expiry-makes-a-sum-count-a-row-twice.md) *(open)*
- [The first rows of a key were kept in the wrong tasks](first-rows-into-a-keyed-table-are-in-the-wrong-tasks.md)
- [FLOOR of an instant was an hour early](floor-of-an-instant-is-an-hour-early.md)
- [A LEFT JOIN rejected rows that its condition guarded](left-join-loses-rows-that-its-condition-guards.md)
- [A lookup behind a deduplication got a later version](lookup-behind-a-deduplication-gets-a-later-version.md)
- [A lookup in a chain made a backlog late](lookup-in-a-chain-makes-a-backlog-late.md)
- [A narrow filter left partitions silent for ever](narrow-filter-leaves-partitions-silent-for-ever.md)
- [A new job let a busy key expire among old records](new-job-expires-a-busy-key-in-its-history.md)
- [An older row won an upsert behind a deduplication](older-row-wins-behind-a-deduplication.md)
- [A SELECT kept a row that Debezium had deleted](overtaken-select-keeps-a-row-that-debezium-deleted.md)
- [A row from the future wiped live state](row-dated-ahead-wipes-live-state.md)
- [Lists and arrays were compared loosely](rows-and-arrays-are-compared-loosely.md)
- [Rows that backtrack were taken for a hang](rows-that-backtrack-are-taken-for-a-hang.md)
- [A shorter time to live freed no state](shorter-ttl-frees-nothing.md)
- [Two UNNESTs of one record took gigabytes](two-unnests-of-one-record-take-gigabytes.md)
- [A union of local times and instants filled the wrong windows](union-of-local-times-and-instants-fills-wrong-windows.md)
- [A time to live of zero meant one millisecond](zero-turns-expiry-on-in-an-upgrade.md)
- [A parameter in minutes was read as months](minutes-are-read-as-months.md)
- [A deleted row of an expiring join returned](deleted-row-of-an-expiring-join-returns.md)
- [An upgrade split a group whose key had a text from within a ROW](upgrade-splits-a-group-by-a-nested-text.md)
- [Expiry made a left join delete a live row](expiry-makes-a-left-join-delete-a-live-row.md)
- [An expired row counted twice beside one that was alike](expired-row-counts-twice-beside-one-that-is-alike.md) *(open)*

## Upgrading, rescaling and replacing jobs

- [The probe of stored types missed parts of them, and could crash](upgrade-accepts-a-changed-type.md) *(open)*
- [A stopped job could be refused its restart for good](a-stopped-job-resumes.md)
- [An added input broke a job of one partition](added-input-breaks-a-job-of-one-partition.md)
- [An added input did not hold windows open](added-input-does-not-hold-windows-open.md)
- [An added output reset totals](added-output-resets-totals.md)
- [An added window skipped input that read ahead](added-window-skips-input-that-reads-ahead.md)
- [What went wrong](cancelled-rescale-undoes-the-standbys.md)
- [A failing task locked a rescale, and the upgrade that would cure it](failing-task-locks-a-rescale-and-its-cure.md)
- [A frozen worker committed for a stopped job](frozen-worker-commits-for-a-stopped-job.md)
- [A frozen worker could end a rescale that a rollback had undone](frozen-worker-ends-an-undone-rescale.md)
- [Late events were lost in a rollout](late-events-are-lost-in-a-rollout.md)
- [A moved task's changelog was trimmed late after a rescale](moved-changelog-is-not-trimmed-after-a-rescale.md)
- [A new job or sink shut a stream's producers out](new-writer-shuts-producers-out.md)
- [A refused command added partitions for good](refused-command-adds-partitions-for-good.md)
- [A job's tasks could commit after its removal had been confirmed](removed-job-commits.md)
- [Any broken connection made a failing task forget its failure, which is all that halts a rollout](renewed-claim-lifts-a-halt.md)
- [Reordered operators got each other's events](reordered-operators-get-each-others-events.md)
- [A repeated rollback brought the bad upgrade back](repeated-rollback-brings-the-upgrade-back.md)
- [A rescale copied all waiting events in one commit](rescale-copies-waiting-events-at-once.md)
- [A rescale loaded all young aged timers at once](rescale-loads-all-aged-timers.md)
- [The rescale of a busy job never ended](rescale-of-a-busy-job-never-ends.md)
- [A simulated rescale did not end in 30 s (a fault of the simulator)](rescale-waits-for-the-simulators-read-limit.md)
- [A rollback dropped late events](rollback-drops-late-events.md)
- [A rollback gave a window an input that held nothing open](rollback-gives-a-window-an-input-that-holds-nothing-open.md)
- [Taking away a job's only state on demand stopped its tasks](rollback-of-state-on-demand-stops-every-task.md)
- [The upgrade that adds `Job::rejects` was refused.](upgrade-cannot-add-rejects.md)
- [An upgrade joined streams of unequal widths](upgrade-joins-streams-of-unequal-widths.md)
- [An upgrade of the cluster skipped input beside a source that read ahead](upgrade-skips-input-beside-an-ahead-source.md)
- [A changed filter dropped two counts that were alike](changed-filter-drops-two-alike-counts.md)
- [A table's keys went to other partitions than their old rows](deleted-row-returns-after-a-result-gains-partitions.md)
- [A failing job could not be replaced by a fixed one](failing-job-cannot-be-replaced-by-a-fixed-one.md) *(open)*
- [A handover never ended once a table was no longer `seldom_read`](handover-never-ends-once-a-table-is-no-longer-seldom-read.md)
- [An interrupted replacement left a table to expire](interrupted-replacement-leaves-a-table-to-expire.md)
- [A replacement wrote a removed job's results again](replacement-doubles-a-removed-jobs-results.md)
- [A replacement dropped a lookup's versions without consent](replacement-drops-a-tables-earlier-versions-unasked.md)
- [A replacement kept the watermark of another column](replacement-keeps-the-watermark-of-another-column.md)
- [A replacement kept waiting clicks without their deadlines](replacement-keeps-waiting-clicks-without-their-deadlines.md)
- [A replacement lost the rows that waited in a lookup](replacement-loses-rows-that-wait-in-a-lookup.md)
- [A replacement skipped the backlog of an input that it left](replacement-skips-the-backlog-of-a-former-input.md)
- [A replacement gave each side of a join the other's rows](replacement-swaps-the-sides-of-a-join.md)
- [A replacement took one stream's offsets for another's](replacement-takes-one-streams-offsets-for-anothers.md)
- [A replacement wrote rows that both queries drop](replacement-writes-rows-that-both-queries-drop.md)
- [`--reprocess` doubled the output of a job that had not changed](reprocess-doubles-the-output-of-an-unchanged-job.md)
- [Reprocessing inherited the old job's sense of time](reprocessing-takes-old-pauses-for-idleness.md)
- [A rollback forgot archived events](rollback-forgets-archived-events.md)
- [An upgrade changed what an old job's pattern matches](upgrade-changes-a-running-jobs-pattern.md)
- [A replacement repeats a table's rejects, and takes waiting rows too early](replacement-repeats-rejects-and-hurries-waiting-rows.md) *(open)*
- [A moved `HAVING` wrote windows that both queries drop](moved-having-writes-windows-that-both-queries-drop.md)

## Workers, state and lookups

- [A task thread that knew only dead addresses never ran its tasks, while its worker counted as up](a-new-task-thread-finds-the-cluster.md)
- [An idle worker lost its cluster when all the nodes were replaced](an-idle-worker-follows-the-cluster.md)
- [A node that was cut off answered 404 for a new job](cut-off-node-answers-404-for-a-new-job.md)
- [A lookup denied a key that was written with spaces](lookup-denies-a-key-with-spaces.md)
- [A lookup was stale after a rescale that its node had missed](lookup-is-stale-after-a-missed-rescale.md)
- [A lookup of a table with JSON keys needs the whole object](lookup-of-a-json-key-needs-the-object.md)
- [Lookups denied IP addresses and the empty key](lookups-deny-addresses-and-the-empty-key.md)
- [Lookups missed keys whose state was moving](lookups-miss-keys-whose-state-moves.md)
- [The last of many tasks on one thread were never shown as running](many-tasks-on-a-thread-are-seen-to-run.md)
- [Under lasting overload, a node's memory grew with the number of its producers](memory-under-lasting-overload.md)
- [A repeated lookup gave an old value](repeated-lookup-gives-an-old-value.md)
- [A job that restarted more often than its `history` never trimmed its changelog](restarts-keep-history-for-ever.md)
- [A task that kept restarting never trimmed its changelog, so each restore was longer](short-lives-never-trim-the-changelog.md)
- [A task that turned without committing was never replaced.](stalled-task-is-never-replaced.md)
- [What went wrong](standby-misses-cold-entries.md)
- [A standby that had caught up could seem to be restoring for ever](standby-seems-to-restore-for-ever.md)
- [A standby that began just before a restore never caught up](standby-waits-for-an-undone-marker.md)
- [A takeover waited for ever on a follower whose disk hung](takeover-reads-from-a-hung-disk.md)
- [A takeover replayed all of the changelog that had not been trimmed yet](takeover-replays-what-was-not-trimmed.md)
- [A thread that was given a task stalled its other tasks for a quarter of a second](taking-a-task-stalled-its-thread.md)
- [A task that was stuck while it restored its state was never replaced.](task-stuck-in-restoring.md)
- [Ten thousand dead workers kept new ones out of the catalog for good](ten-thousand-dead-workers-keep-new-ones-out.md)
- [A worker that could not reach one leader kept its tasks, and the job stalled](worker-cut-off-from-one-node.md)
- [A worker that ran through a restore went on billing by parameters that the restore had undone](worker-keeps-lost-plan.md)
- [A worker stayed on a node that could not hear it, if their link was slow](worker-stays-on-a-deaf-node-over-a-slow-link.md)
- [A worker that could reach no node said that it was ready](worker-without-a-cluster-is-ready.md)
- [A process's answer failed for good after a takeover](answer-fails-for-good-after-a-takeover.md)
- [A node's copy denied entries that a rescale had left behind](lookup-denies-a-seldom-read-entry-after-a-rescale.md) *(open)*
- [A repeat within the tolerance was new](repeat-within-the-tolerance-is-new.md)
- [Under some seeds, the index of state filled its tables unevenly](index-is-uneven-under-some-seeds.md)
- [A backlog killed each worker in turn](backlog-takes-a-worker-far-over-its-budget.md)
- [Small events on wide groups took a gigabyte](small-events-on-wide-groups-take-a-gigabyte.md)

## Postgres sinks

- [A table lacked records that another filling had rejected](refill-leaves-out-recent-rejects.md) *(open)*
- [A sink's takeover ended other programs' transactions behind a pooler](sink-ends-other-clients-of-a-pooler.md) *(open)*
- [An attached partition rejected a good record](attached-partition-rejects-a-good-record.md)
- [A backlog never fitted a statement timeout](backlog-never-fits-a-statement-timeout.md)
- [A bad record stopped a sink that had rejects](bad-record-stops-a-sink-with-rejects.md)
- [A sink skipped records if its `BEGIN` failed](cancelled-begin-skips-records.md)
- [Connect's logical types were stored as other values](connects-logical-types-are-stored-as-other-values.md)
- [Debezium's interval was a million times too long](debeziums-interval-is-a-million-times-too-long.md)
- [A failed sink marked a stream as its results](failed-sink-marks-a-stream-as-its-results.md)
- [A field in another case beat the column's own](field-in-another-case-beats-the-columns-own.md)
- [A frozen sink and an ALTER blocked the table](frozen-sink-and-an-alter-block-the-table.md)
- [A frozen sink with a role blocked its successor](frozen-sink-with-a-role-blocks-its-successor.md)
- [An older database doubled the rejects](older-database-doubles-rejects.md)
- [An older database kept deleted rows](older-database-keeps-deleted-rows.md)
- [Behind a pooler, a busy sink missed that Postgres had lost commits](pooler-hides-lost-commits.md)
- [Behind PgBouncer, upserts kept a column's old type](pooler-keeps-a-columns-old-type.md)
- [A resumed sink missed deletions in silence](resumed-sink-misses-deletions-in-silence.md)
- [A sink missed rows after a second restore](sink-misses-rows-after-a-second-restore.md)
- [A sink never left a frozen primary](sink-never-leaves-a-frozen-primary.md)
- [A sink stopped for good at survivors that were given up](sink-stops-for-good-at-given-up-survivors.md)
- [A sink that went back held no records](sink-that-went-back-holds-no-records.md)
- [The sink trusted Postgres to complain](sink-trusts-postgres-to-complain.md)
- [A sink's error could quote part of a JSON value](sinks-error-quotes-a-json-value.md)
- [A sink's error showed a record's values to any user](sinks-error-shows-a-records-values.md)
- [Two sinks swapped rows behind a pooler](sinks-swap-rows-behind-a-pooler.md)
- [A spent sequence rejected good records](spent-sequence-rejects-good-records.md)
- [SQL's times shifted in a Postgres with a time zone](sql-times-shift-in-a-postgres-with-a-time-zone.md)
- [A sink refused a file of certificates that began with a byte order mark](sslrootcert-with-a-byte-order-mark.md)
- [A table in another schema was filled twice](table-in-another-schema-is-filled-twice.md)
- [A tombstone missed a bytea key with backslashes](tombstone-misses-a-bytea-key-with-backslashes.md)
- [Tombstones missed their rows](tombstones-miss-their-rows.md)
- [An update slipped past a trigger's refusal](update-slips-past-a-triggers-refusal.md)
- [An upgraded sink overwrote another hour's row](upgraded-sink-overwrites-another-hours-row.md)
- [Upserts kept a column's old type](upserts-keep-a-columns-old-type.md)
- [A blank line in a file became a record](blank-line-stops-a-sink.md)
- [DeleteRecords took what a sink had yet to copy](delete-records-takes-what-a-sink-has-yet-to-copy.md)
- [Every account on a node's machine could read a sink's password](every-local-user-can-read-a-sinks-password.md)
- [A sink copied again a stream that a restore had undone](sink-copies-again-a-stream-that-a-restore-undid.md)
- [A sink that was made again converted only some rows](sink-made-again-converts-only-some-rows.md)
- [A sink overlooked partitions that a restore had undone](sink-overlooks-partitions-that-a-restore-undid.md)
- [A sink stored times with offsets from GMT hours off](sink-stores-times-with-gmt-offsets-hours-off.md) *(open)*
- [A stopped sink went on writing](stopped-sink-goes-on-writing.md)
- [Sinks and stopped jobs were missing from the metrics](worker-with-a-sink-is-never-ready.md)

## Kafka producers

- [A producer whose batches are all equal is refused from its next epoch on](equal-batches-are-refused-after-a-new-epoch.md) *(open)*
- [franz-go fails its records while most nodes are dead (open)](franz-go-fails-records-without-a-majority.md) *(open)*
- [Once one producer with timestamps in the future was forgotten, older producers of its user were refused for good](future-timestamps-shut-producers-out.md) *(open)*
- [A KafkaJS producer is refused for good by a topic that was created again](kafkajs-producer-is-refused-for-good-by-a-new-topic.md) *(open)*
- [librdkafka can stay on a node that does not lead, with `acks=0` or while that node is down](librdkafka-stays-on-the-wrong-node.md) *(open)*
- [Older Sarama, and a few other retries, had a batch stored again under a new epoch](other-libraries-double-under-a-new-epoch.md) *(open)*
- [After franz-go had purged a topic, its next records were acknowledged and not stored](purged-topic-drops-records.md) *(open)*
- [One user could write under the producer ids that another would be given, whose records were then dropped as retries](borrowed-producer-id-drops-records.md)
- [A client that was pinned to a version of Kafka was hung up on](client-pinned-to-a-kafka-version-is-hung-up-on.md)
- [A deleted topic kept its room in the producer table, and could have a producer forgotten early](deleted-topics-crowd-the-producer-table.md)
- [Once a shard had forgotten a producer, others could begin a partition with their second batch, and the first was lost](first-batch-acknowledged-and-lost.md)
- [The retry of a forgotten producer was stored twice](forgotten-producer-doubles.md)
- [franz-go never recovered from a large backlog](franz-go-never-recovers-from-a-large-backlog.md)
- [When a Java producer's batch expired, the unanswered batches behind it were stored twice](java-doubles-behind-an-expired-batch.md)
- [A Java producer stalled for two minutes after a quick failover, and reported stored records as failed](java-producer-stuck-after-a-pause.md)
- [A KafkaJS producer never recovered from the retry of its first batch](kafkajs-producer-never-recovers-from-a-retry.md)
- [On a backlog of large batches, tables stayed in memory whatever the worker's budget](large-batches-starve-eviction.md)
- [When the rest of a stored batch no longer fitted in one, librdkafka's new epoch stored it twice](new-epoch-cuts-a-stored-batch.md)
- [When librdkafka took a new epoch, its unanswered batches for other partitions were stored twice](new-epoch-doubles-a-retry.md)
- [One user could fill a shard's producer table, and shut all other new producers out](one-writer-fills-the-producer-table.md)
- [A librdkafka producer died when its topic was made again, or the cluster was restored](producer-dies-when-topic-is-made-again.md)
- [A librdkafka producer with a software name of its own got a fatal error for an ordinary retry](renamed-librdkafka-dies-at-a-retry.md)
- [A renamed librdkafka that only asks for offsets stuck for a quarter of an hour](renamed-librdkafka-keeps-a-dead-leader.md)
- [A stored batch that came again under a new epoch was called refused, if its topic had closed meanwhile](renumbered-retry-is-called-refused.md)
- [A stored batch was called out of order where its producer's numbers had wrapped to zero](retry-at-the-wrap-is-refused.md)
- [On a full disk, a session could report a batch as refused although it was stored](stored-batch-is-called-refused.md)
- [A client's line was stored among a job's output](stream-write-goes-on-into-an-output.md)
- [Writes were acknowledged into a topic that had been deleted](writes-go-to-the-deleted-topic.md)
- [The advised timeouts stranded Kafka producers](advised-timeouts-strand-a-producer.md)

## Transactions

- [An abort after a failover killed a producer of librdkafka](abort-after-a-failover-kills-a-librdkafka-producer.md) *(open)*
- [An administrator could not abort another user's transaction](administrator-cannot-abort-a-transaction.md)
- [Busy transactions were refused their offsets](busy-transactions-are-refused-their-offsets.md)
- [One record that was too large made KafkaJS lose the next transaction](committed-transaction-lacks-records-after-an-abort.md)
- [Delayed offsets of an aborted transaction were committed with the next](delayed-offsets-of-an-aborted-transaction-are-committed.md)
- [A delayed batch of an aborted transaction was committed with the next](delayed-produce-makes-an-aborted-record-visible.md)
- [Offsets that were deleted after their transaction's commit came back](deleted-offsets-of-a-transaction-come-back.md)
- [A forgotten transactional producer was refused for good](forgotten-transactional-producer-is-refused-for-good.md)
- [Full disks locked out a transactional producer of the input that billing waited for](full-disks-lock-out-a-transactional-producer-of-clicks.md)
- [A job started before the offsets that a transaction had committed](job-starts-before-the-offsets-that-a-transaction-committed.md)
- [KafkaJS could not commit after a change of its coordinator](kafkajs-cannot-commit-after-a-failover.md) *(open)*
- [A commit returned, and its records were not there](librdkafka-loses-a-transaction-after-an-outage.md)
- [Lists of transactions took all of a node's memory](lists-of-transactions-take-all-memory.md)
- [A recovery that lost nothing aborted open transactions](lossless-recovery-aborts-open-transactions.md) *(open)*
- [One bad record fenced a transactional producer of librdkafka](one-bad-record-fences-a-librdkafka-producer.md)
- [A Protobuf schema of 9 KB ended a node](one-small-schema-aborts-a-node.md)
- [One open transaction kept all edits of a shard from being confirmed](open-transaction-blocks-other-edits.md)
- [Other records passed for a retry within one transaction](other-records-pass-for-a-retry-in-a-transaction.md)
- [An outage makes a transaction's punctual rows late](outage-makes-a-transactions-punctual-rows-late.md) *(open)*
- [After an outage, an open transaction gets covered refunds rejected](outage-with-an-open-transaction-gets-covered-refunds-rejected.md)
- [A coordinator that woke from a pause fenced live producers](paused-coordinator-aborts-live-transactions.md)
- [Securing a cluster locked its programs out of their transactional ids](securing-a-cluster-locks-out-its-transactional-ids.md)
- [A shard that was down kept other transactions from timing out](shard-that-is-down-stops-other-timeouts.md)
- [A slow log loses a transactional producer's clicks](slow-log-loses-a-transactional-producers-clicks.md)
- [A transactional KafkaJS producer never went on in a topic that was created again](transactional-kafkajs-is-refused-for-good-by-a-new-topic.md)
- [librdkafka was told that a committed transaction was aborted](librdkafka-is-told-that-a-committed-transaction-is-aborted.md)
- [The retry that tells a late request from a live one broke three clients](retries-after-an-abort-break-clients.md)
- [Java never added its partitions after a failover](java-never-adds-its-partitions-after-a-failover.md)
- [An aborted record was committed once a lead had gone away and come back](late-batch-of-librdkafka-is-committed-after-a-lead-returns.md)
- [After an abort, KafkaJS stored records twice, and renamed clients failed](kafkajs-stores-a-record-twice-after-an-abort.md)

## Schemas

- [`stream read --key` found no Avro key beside a JSON value](avro-key-beside-json-is-not-found.md)
- [Clicks with nested Avro references were rejected by the order of a hash map](avro-reference-is-read-only-by-chance.md)
- [A binary record whose one string held JSON became a null row](binary-record-that-holds-json-is-misread.md)
- [Connect's decimals within a ROW were rejected or misread](connects-nested-decimals-are-not-read.md)
- [Debezium's 90 seconds became 25,000 hours](debeziums-avro-times-are-stored-as-other-values.md)
- [A chain of Avro references ended nodes and workers](deep-avro-references-kill-nodes-and-workers.md)
- [A replacement changed the bytes of a table's keys](deleted-row-returns-after-keys-become-avro.md)
- [A deleted schema's reference came to mean another schema](deleted-schema-refers-to-another-schema.md)
- [Each task kept its own copy of each schema](each-task-keeps-its-own-copy-of-each-schema.md)
- [An enum in a column called `source` was rejected](enum-named-source-is-rejected-as-a-number.md)
- [Avro schemas that Java takes lost every click](followed-avro-schemas-lose-clicks.md)
- [Schemas that had been followed could not be imported](followed-schemas-cannot-be-imported.md)
- [The guide's import left out 50 of 1,050 schemas](import-recipe-leaves-out-schemas.md)
- [Java's producer could not find a schema with a field after a oneof](java-producer-cannot-find-a-schema-with-a-oneof.md)
- [One followed schema made a task panic at each start](one-followed-schema-stalls-billing.md)
- [A Protobuf schema of 200 KB took gigabytes](one-schema-takes-all-of-a-nodes-memory.md)
- [A Protobuf refund was read as a sale](protobuf-record-is-read-as-another-message.md) *(open)*
- [Protobuf files that protoc takes lost every click](protobuf-that-protoc-takes-loses-clicks.md)
- [A followed registry that was six seconds behind lost clicks](registry-behind-one-url-loses-clicks.md)
- [A restore that lost a schema lost later clicks](restore-that-loses-a-schema-loses-later-clicks.md) *(open)*
- [A search by key found other keys](search-by-key-finds-other-keys.md)
- [Following a second registry gave charges of 7 for 1,000](second-registry-gives-wrong-charges.md) *(open)*
- [The second record of an Avro union lost its fields](second-type-of-an-avro-union-loses-its-fields.md)
- [A swapped schema got every row twice](swapped-schema-gets-every-row-twice.md)
- [Sixty records of nine bytes took a sink's worker past a gigabyte](tiny-avro-records-take-a-sinks-memory.md)
- [Tombstones with Confluent's keys missed their rows](tombstones-of-confluents-keys-miss-their-rows.md) *(open)*
- [Two slow schemas stopped a node's registry](two-slow-schemas-stop-a-nodes-registry.md)
- [Unread lists of schemas took gigabytes](unread-lists-of-schemas-take-gigabytes.md)
- [The registry refused a deletion that it had just made](registry-refuses-its-own-deletion.md)
- [An Avro alias hid a type that has no namespace](avro-alias-hides-a-type-without-a-namespace.md)
- [After a recovery that lost nothing, one damaged record stopped billing](lossless-recovery-lets-a-damaged-record-stop-billing.md)

## Kafka consumers and groups

- [After a failover, librdkafka was told that the log had been truncated, although nothing was restored](false-truncation.md) *(open)*
- [A shard that cannot commit delays a fetch's other partitions (open)](hung-shard-delays-every-fetch.md) *(open)*
- [A librdkafka consumer deadlocks if every node seems down while it checks its position](librdkafka-deadlocks-in-a-check.md) *(open)*
- [A long search by time gave a wrong offset, or froze the node's Kafka clients](time-search-stops-short.md) *(open)*
- [After a long pause, groups that nobody used kept new ones out](a-pause-keeps-new-groups-out.md)
- [A group's next consumer skipped records after a restore, because committed offsets had no epoch](committed-offsets-lose-their-epoch.md)
- [Compaction changed the timestamps that Sarama reads](compaction-changes-the-timestamps-that-sarama-reads.md)
- [A consumer that slept after it was refused was served unchecked](consumer-sleeps-through-its-refusal.md)
- [A consumer at an expired offset got no error while records that were given up followed the trim](expired-offset-before-a-loss-gives-no-error.md)
- [An expired last tombstone made consumers loop or stick](expired-tombstone-loops-and-sticks-consumers.md)
- [The greatest timestamp was that of a deleted record](greatest-timestamp-is-not-found-after-delete-records.md)
- [A group's lag counted the expired records of a moved partition](group-lag-counts-expired-records-after-a-move.md)
- [A group missed partitions that were added during a failover](group-misses-partitions-added-during-a-failover.md)
- [A node never started the group coordinator of a shard that its catalog did not have yet](groups-cannot-be-listed-after-a-restart.md)
- [Fetches from a shard that hung held up the consumers of sound shards](hung-shard-holds-up-other-fetches.md)
- [`status` listed a hung or far-behind replica as in sync](lagging-replica-is-listed-as-in-sync.md)
- [A loading coordinator killed consumers](loading-coordinator-kills-a-java-consumer.md)
- [Consumers could not pass a partition's first or last record after it was given up](lost-first-record-loops-consumers.md)
- [`min.insync.replicas` was not reported](min-insync-replicas-is-not-reported.md)
- [Unused consumer groups never lapsed if their coordinator changed within a week, until no new group fitted](old-groups-never-lapse.md)
- [A group was given its offset in a deleted topic for the new topic of that name](old-offset-in-a-topic-made-again.md)
- [An operator's reset of a group with kafka-python was reported as done, and was not](reset-by-kafka-python-is-undone.md)
- [A restarted node acted on each old catalog as it replayed them](restarted-node-denies-a-topic.md)
- [After Sarama had read for a group, its successor read the same records again](sarama-commits-an-inherited-epoch.md)
- [A seek to the beginning went to the end after a move](seek-jumps-to-the-end-after-a-move.md)
- [A seek to the beginning went to the end](seek-to-the-beginning-jumps-to-the-end.md)
- [A leader with an old catalog sent a new topic's consumer to the end](stale-leader-sends-a-new-topics-consumer-to-the-end.md)
- [A leader that had stalled could serve records that were deleted meanwhile](stalled-leader-serves-deleted-records.md)
- [A restarted static consumer kept an assignment that no longer suited it](static-consumer-keeps-its-old-topics.md)
- [A static member was fenced although no other process had its instance id](static-member-fenced-by-nobody.md)
- [A batch was stored that Java and franz-go could never get past](stored-batch-stops-consumers.md)
- [`stream read --follow` missed partitions that were added later](stream-read-misses-new-partitions.md)
- [A fetch from the middle of a batch could come back empty](tail-drops-the-batch-being-read.md)
- [A search by time on a job's output skipped records](time-search-skips-charges.md)
- [A member of librdkafka never started after its coordinator had moved](librdkafka-member-never-starts-after-a-failover.md)
- [A seek that raced a trim jumped to the end](seek-that-races-a-trim-jumps-to-the-end.md) *(open)*
- [In a rolling upgrade, 0.6.0 could skip expired records that are still kept](kept-records-are-skipped-in-a-rolling-upgrade.md)

## Retention and compaction

- [A default limit on size deleted input that the user had asked to keep](asked-retention-is-cut-short.md)
- [A catalog record that named a wrong version was skipped in silence](catalog-record-with-a-wrong-base-is-skipped.md)
- [librdkafka's DeleteRecords kept failing after a change of leader](delete-records-fails-after-a-move.md)
- [Deleted records were served after two moves](deleted-records-are-served-after-two-moves.md)
- [Deleting other topics starved compaction](deleting-other-topics-starves-compaction.md)
- [After a restore, the first offset was below what `DeleteRecords` confirmed](first-offset-goes-back-after-a-deletion-in-a-gap.md)
- [A job keeps a quiet input's last batch for ever](job-keeps-its-last-batch-for-ever.md)
- [`log read` passed over trimmed records in silence](log-read-skips-trimmed-records.md)
- [A record that every replica had lost stopped its shard's retention, with no warning and no way out](lost-record-stops-retention-in-silence.md)
- [A move deleted records of a stream that was below its limit](move-deletes-records-below-the-stream-limit.md)
- [A moved partition forgot its first offset](moved-partition-forgets-its-first-offset.md)
- [One large record stopped a partition's compaction](one-large-record-stops-compaction.md)
- [A node with an old catalog trimmed records by a retention that had been raised](raised-retention-is-ignored.md)
- [Retention stalled on a partition with records that were given up](retention-stalls-at-a-loss.md)
- [Size limits ignored what a moved partition had left behind](size-limit-ignores-a-moved-partition.md)
- [A stream's size limit counted deleted records](stream-limit-counts-deleted-records.md)
- [A stream's limit counted records that another shard had just deleted](stream-limit-counts-records-just-deleted-on-another-shard.md)
- [A limit on a whole stream deleted records while the stream was far below it](stream-limit-deletes-far-below-it.md)
- [A stream's size limit trimmed its small partitions first](stream-limit-trims-small-partitions-first.md)
- [Tombstones expired after compaction was turned off](tombstones-go-after-compaction-is-turned-off.md)
- [Spared records of a once compacted topic kept their room](spared-records-of-a-compacted-topic-keep-their-room.md)

## Clocks

- [Clocks that were ahead for two seconds at an election or a boot left all later clicks unbilled](clock-step-during-failover.md) *(open)*
- [After an outage in which the nodes' clocks stood still, valid events were acknowledged and then rejected for good](clocks-stand-still.md) *(open)*
- [Clocks that all run fast age records early (open)](fast-clocks-age-records-early.md) *(open)*
- [After an outage of minutes, a workload's last windows and `no_impression` rows never came](heartbeats-after-an-outage.md) *(open)*
- [After an outage of over a day, producers are refused until an operator accepts the clocks](outage-of-over-a-day.md) *(open)*
- [A jump of both clocks for two seconds left all later clicks unbilled](a-pause-carries-watermarks-ahead.md)
- [`clock accept` took clocks that had gone back since the operator saw them](accept-takes-clocks-that-went-back.md)
- [`clock accept` went by old readings](clock-accept-goes-by-old-readings.md)
- [`clock accept` took a time that the operator had not been shown](clock-accept-takes-an-unseen-time.md)
- [Clocks that were a minute ahead at a boot were believed](clocks-a-minute-ahead-at-a-boot-are-believed.md)
- [A dead peer and one slow clock held a shard's time back after a pause](dead-peer-holds-the-time-back-after-a-pause.md)
- [A jump of one node's monotonic clock deleted fresh records and groups' offsets](one-monotonic-clock-jumps.md)
- [One slow clock sets a new shard's time](one-slow-clock-sets-a-new-shards-time.md)
- [A busy shard left more than a pause out of its records' ages](pauses-are-rounded-up.md)
- [What went wrong](short-clock-step-is-believed.md)
- [A clock step of under a minute was believed as soon as it was undone](step-under-a-minute-is-believed-once-undone.md)
- [Punctual clicks were marked late after the clocks had been corrected](punctual-click-is-called-late-after-clocks-are-corrected.md)
- [A second jump of the clocks inherited the wait of the first](two-short-clock-jumps-close-windows-early.md)
- [A leader whose monotonic clock had leapt ran the log's time at up to three times the speed](wavering-clocks-are-counted-twice.md)

## Elections, replicas and moves

- [A shard never started if one of its founders died while it was being added](a-new-shard-outlives-a-node.md) *(open)*
- [After a power cut, all three replicas waited for a dead node that had never had a vote](dead-newcomer-stops-the-old-replicas.md) *(open)*
- [A replica whose state has diverged serves wrong answers until digests are compared](diverged-replica-serves.md) *(open)*
- [A leader whose syncs hung led on beside a slow disk](hung-leader-stays-beside-a-slow-disk.md) *(open)*
- [A shard kept handing its lead to a node that could not win an election](lead-handed-to-a-node-that-cannot-win.md) *(open)*
- [A group of three stops if one replica is gone and another crashes](one-replica-gone-and-another-crashed.md) *(open)*
- [A reader stayed with a follower whose disk took 300 ms for every page](reader-stays-on-a-crawling-follower.md) *(open)*
- [A replica that had fallen behind never caught up with a shard of many partitions](replica-never-catches-up.md)
- [A shard elects no leader while every round trip takes over three seconds (open)](shard-elects-no-leader-over-slow-links.md)
- [A shard that had never started waited for ever for a dead node that it was once to move to](a-shard-that-never-started-waited-for-a-dead-heir.md)
- [After a full restart, one shard without a leader put consumers out of their groups](checked-commits-hold-up-heartbeats.md)
- [A clean restart stopped a shard whose dead replica was being replaced](clean-restart-while-a-shard-heals.md)
- [A replica never caught up if its shard's state took a while to cross the link](copy-waits-behind-its-own-snapshots.md)
- [A leader kept the lead although the only majority that it reached had a hung disk](cut-off-leader-beside-a-hung-disk.md)
- [A full follower that put off its copy let one failure lose records or stop a shard for good](deferred-copy-loses-records.md)
- [Putting off the copy of many tags stalled the node](deferred-copy-of-many-tags-stalls-its-node.md)
- [A leader whose disk hung kept its lead if another node was sick](hung-leader-beside-an-unvisited-node.md)
- [A leader counted on a follower whose disk hung, although a full one could serve](leader-counts-on-a-follower-whose-disk-hangs.md)
- [A copy that commits needed waited half a minute for peers that were gone](needed-copy-is-slow.md)
- [A member from the last release passed for one that had outlived a restore](old-member-is-rewound-after-the-upgrade.md)
- [A payment waits too long beside a cut link](payment-waits-beside-a-cut-link.md)
- [A replica took over 30 s to catch up during rescales](peers-refuse-a-copy-during-rescales.md)
- [A query waited for ever on a former leader whose disk hung on reads](query-waits-for-a-hung-read.md)
- [After an undone disk had come back, replicas could stay "catching up" for good](replicas-stay-catching-up.md)
- [A follower with a slow disk was taken for absent in a new term](slow-follower-taken-for-absent-in-a-new-term.md)
- [A slow handover started again for ever](slow-handover-starts-again-for-ever.md)
- [A trim that followed a backup could split a commit](trim-behind-a-backup-splits-a-commit.md)
- [A follower that its leader could not hear kept its readers waiting for ever](unheard-follower-keeps-its-readers.md)
- [An upgraded replica's digest differed from its old peers'](upgraded-replica-differs-from-its-old-peers.md)
- [A writer with a large backlog never followed its move](writer-with-a-backlog-never-follows-its-move.md)
- [One clean restart stops a group of five that has lost two](five-replicas-stop-while-a-minority-is-down.md)
- [After a rack's outage, its nodes led nothing for good](node-avoids-leading-for-good-after-an-outage.md)
- [A node that takes no new connections keeps its leads](node-that-takes-no-connections-keeps-its-leads.md)
- [A node took its own earlier process for a rival, and stopped its shards](one-death-stops-a-shard-after-two-restarts.md)
- [A restarted node was sent the same entries again and again](restarted-node-is-sent-the-same-entries-again-and-again.md)
- [A replica that kept falling behind never ended its backfill](backfill-loses-ground-at-each-snapshot.md)
- [A commit waited for the leader's own disk](commit-waits-for-the-leaders-own-disk.md)
- [`tagline wait` passed a node that clients could not reach, if it was also slow](wait-passes-a-node-that-clients-cannot-reach.md)
- [A disk that had healed kept a node with slow links leading](healed-disk-keeps-a-distant-peer-leading.md)
- [A marker storm could feed on itself](marker-storm-feeds-on-itself.md) *(open)*
- [A copy hardly moved while its hosts were short of CPU](copy-starves-on-a-busy-host.md)
- [Two crash notes elected a leader that lacked acknowledged records](two-notes-elect-a-leader-without-acknowledged-records.md)
- [A crash during a start voided the crash note](crash-during-a-start-voids-the-crash-note.md)
- [`status` did not warn of a rack that holds most of a shard](status-hides-a-rack-that-holds-most-of-a-shard.md)

## Damaged, lost and mistaken disks

- [A slice that changed while it was copied went unnoticed (partly fixed)](copied-slice-changes-unnoticed.md) *(open)*
- [Giving up an index that is damaged on every replica loses intact records (partly fixed)](damaged-index-loses-intact-records.md) *(open)*
- [A skip could lose more than it said](forced-skip-loses-later-records.md) *(open)*
- [Another cluster's folder was adopted if its manifests were damaged, and was written to if it started first](foreign-folder.md) *(open)*
- [Founders whose disks are all unmounted create a new cluster, whose records are then stranded](founders-on-empty-folders.md) *(open)*
- [A virtual machine that was restored with its memory was not noticed](machine-restored-with-its-memory.md) *(open)*
- [A shard all of whose replicas were rolled back served as if nothing were lost](shard-rolled-back-whole.md) *(open)*
- [An entry or a record that nobody can decode stops its shard, task, controller or coordinator](undecodable-record-stops-work.md) *(open)*
- [A bad sector in one copy of the manifest kept the node from ever starting](bad-sector-in-one-manifest.md)
- [A controller went on confirming edits behind a record that nobody could decode](edits-after-an-undecodable-record.md)
- [Failed reads were reported as "no longer retained"](failed-reads-are-called-no-longer-retained.md)
- [`--force-join` outlasts the loss that it was given for](force-join-outlasts-its-loss.md)
- [A late request from a disk that had gone superseded the one in its place](late-enrolment-supersedes-a-living-disk.md)
- [A record is lost with the majority of disks that had it](majority-of-disks-destroyed.md)
- [A node with a new disk waited for ever beside two whole peers](new-disk-beside-drained-nodes.md)
- [A node on a new disk waits across a cut link](new-disk-waits-across-a-cut-link.md)
- [A new shard could be founded on a superseded disk](new-shard-on-a-superseded-disk.md)
- [Reads that failed for two seconds destroyed intact records](passing-read-errors-destroy-intact-records.md)
- [A removed node that was switched on enrolled itself again](removed-node-enrols-again.md)
- [Two processes could act as one node, and each form a majority](replaced-node-comes-back.md)
- [A replacement on an unmounted disk takes itself for new, on the word of the machine that it replaced](replacement-takes-itself-for-new.md)
- [Scrubbing checked the page cache, and not the disk](scrubbing-reads-the-page-cache.md)
- [`shard skip` without `--force` gave up an entry whose good copy was on a node that was cut off](skip-gives-up-an-acknowledged-entry.md)
- [Behind a damaged write, a last write whose values were torn was taken as synced](torn-batch-taken-as-whole.md)
- [Two processes of one node could both found a new shard](two-processes-found-one-shard.md)
- [A shard that was added on two nodes that were still making up for lost disks did not start](two-wiped-founders-stop-a-new-shard.md)
- [After a record of the catalog that could not be decoded, nodes took the catalog before it for the current one](undecodable-record-leaves-an-old-catalog.md)
- [A shard whose nodes started on empty folders began afresh, and overwrote its real disks](unmounted-disks-of-one-shard.md)
- [Two folders whose disks were not mounted founded a new shard, and its records went with them](unmounted-founders-of-a-new-shard.md)
- [Two spare nodes whose disks were not mounted founded a new shard, and its records went with their folders](unmounted-spare-nodes-found-a-shard.md)
- [A value log could give a missing segment's number to a new segment, whose bytes were then served as the lost ones](value-log-reuses-a-segment-number.md)
- [Two wiped replicas stay out of sync while their leader stays in office](wiped-majority-under-a-leader.md)
- [Missed mounts in a rolling restart lost acknowledged records](missed-mounts-in-a-rolling-restart-lose-records.md)
- [Missed mounts in an upgrade were called a loss](missed-mounts-in-an-upgrade-are-called-a-loss.md) *(open)*

## Backups and restores

- [A click was once stored twice after a restore (not repeated)](click-stored-twice-after-a-restore.md) *(open)*
- [What was left after data directories are copied back](copied-back-disks.md) *(open)*
- [One disk from a history that a restore had undone replaced everything written since](old-disk-from-before-a-restore.md) *(open)*
- [A gap in offsets misled consumers](sarama-skips-new-records-after-a-restore.md) *(open)*
- [A second restore soon after a move lowers leader epochs](second-restore-lowers-leader-epochs.md) *(open)*
- [A disk of a history that a restore had undone could hand on its slices, and keep its trims](an-undone-disk-leaked-slices-and-trims.md)
- [A backup had an effect without its cause](backup-has-an-effect-without-its-cause.md)
- [Backups kept failing after a recovery of many shards](backups-keep-failing-after-a-recovery.md)
- [Cold copies were refused after a crash in `shard add`](cold-copies-are-refused-after-a-crash-in-shard-add.md)
- [Cold copies that were made seconds apart were accepted](cold-copies-made-seconds-apart-are-accepted.md)
- [Cold copies on a read-only disk were refused](cold-copies-on-a-read-only-disk-are-refused.md)
- [A consumer that ran through a restore skipped records with no error](consumer-skips-after-restore.md)
- [A consumer was sent back to the end of the partition, and not to the cut, if an outage followed a restore](consumer-skips-after-restore-and-outage.md)
- [A consumer skipped records after a restore, if it woke before a controller had started](consumer-skips-after-restore-without-controller.md)
- [An empty node was refused after a restore of five replicas](empty-node-is-refused-after-a-restore-of-five-replicas.md)
- [An empty stream counted as written after a restore](empty-stream-counts-as-written-after-a-restore.md)
- [Files from a history that a restore had undone passed for their namesakes, and hid records](files-from-undone-history.md)
- [An interrupted `restore --node` waited for ever when it was run again](interrupted-node-restore-waits-for-ever.md)
- [Old librdkafka stopped following leaders once the log's time was put back](leader-epochs-after-a-setback.md)
- [A worker that ran through a restore committed charges for clicks that the restore had undone](marker-outlives-restore.md)
- [Records that were deleted during a backup stayed for good](records-deleted-during-a-backup-stay-for-good.md)
- [A restore finished the upgrade unasked](restore-finishes-the-upgrade-unasked.md)
- [A restore put three of five replicas on one rack](restore-puts-three-of-five-replicas-on-one-rack.md)
- [A restore turned five replicas into three](restore-turns-five-replicas-into-three.md)
- [Consumers skipped records after a restore that took less than a second](restore-within-a-second.md)
- [A restored cluster forgot its racks](restored-cluster-forgets-its-racks.md)
- [A running group skipped records after a restore](running-group-skips-records-after-a-restore.md)
- [A second restore fenced a static consumer](static-consumer-is-fenced-by-a-second-restore.md)
- [Workers that ran through a restore waited for ever for a shard that the restore had undone](workers-keep-shards-that-a-restore-undid.md)
- [Input that is sent again after a restore is late](input-that-is-sent-again-after-a-restore-is-late.md) *(open)*
- [Kafka Streams counted twice after a restore](kafka-streams-counts-twice-after-a-restore.md) *(open)*
- [A restarted consumer of a group that the backup lacks skips records](restarted-consumer-of-a-new-group-skips-after-a-restore.md) *(open)*
- [A restored cluster had records beyond the offsets that the restore printed](restore-has-records-beyond-its-printed-offsets.md) *(open)*
- [Restored and migrated tables had no parity](restored-tables-have-no-parity.md)
- [A quiet partition held SQL's rows for as long as the backup was old](rows-wait-for-hours-after-a-restore.md)
- [A backup stalled all producers behind a large commit](backup-stalls-producers-behind-a-large-commit.md)
- [`up` refused a backup that was restored onto a replaced disk](up-cannot-start-a-restore-on-a-replaced-disk.md)
- [After a restore, input was still late behind another job or on a new shard](resent-input-is-late-behind-another-job.md)

## Recovering a stopped shard

- [A recovery left slices of two histories side by side, and its shard never became whole](recovery-leaves-slices-of-two-histories.md)
- [A task panicked if its log had lost the end of a finished rescale](recovery-to-before-a-rescale-panics.md) *(open)*
- [A witness kept a clean stop's record through a life that was vouched for, and one rollback then lost records](stale-witness-after-vouch.md) *(open)*
- [A task's lost move could not be made again](lost-move-of-a-task-cannot-be-made-again.md)
- [A move that spanned a recovery was reported as done, but never arrived](move-that-spans-a-recovery-never-arrives.md)
- [A later topology deleted the only recovered replica](recovered-replica-is-deleted-by-a-later-topology.md)
- [A recovered shard kept an old policy](recovered-shard-keeps-an-old-policy.md)
- [A recovery banned running nodes that it had never asked](recovery-bans-running-nodes-that-it-never-asked.md)
- [A recovery before `upgrade finish` hid a task's output](recovery-before-upgrade-finish-hides-a-tasks-output.md)
- [A recovery beside a silent shard hid its tasks' output](recovery-beside-a-silent-shard-hides-its-tasks-output.md)
- [A recovery forgot newer nodes and their shard](recovery-forgets-newer-nodes-and-their-shard.md)
- [A recovery from a half-copied replica left holes](recovery-from-a-half-copied-replica-leaves-holes.md)
- [A recovery gave up records that a survivor had](recovery-gives-up-what-a-survivor-has.md)
- [A recovery hid a moved task's output](recovery-hides-a-moved-tasks-output.md)
- [A recovery made offsets jump by a log's wrong time](recovery-jumps-by-a-wrong-log-time.md)
- [A recovery lost a compacted partition's old keys](recovery-loses-a-compacted-partitions-old-keys.md)
- [A recovery that lost a move left the partition broken](recovery-loses-a-move.md)
- [A recovery made a compacted topic unreadable for jobs](recovery-makes-a-compacted-topic-unreadable-for-jobs.md)
- [A recovery made a voter of a node that was about to delete its replica](recovery-makes-a-departed-node-a-voter.md)
- [A recovery could give a forgotten stream's space to a new one](recovery-reuses-a-forgotten-streams-space.md)
- [A recovery trusted the slower of two clocks](recovery-trusts-the-slower-of-two-clocks.md)
- [A task went on with part of its state after a recovery](task-goes-on-with-part-of-its-state-after-a-recovery.md)
- [After two lost moves, the last home was handed nothing](two-lost-moves-hand-nothing-over.md)
- [A vouch does not always restart a shard that has moved](vouch-does-not-restart-a-moved-shard.md)
- [A replica that had never received its shard elected itself on an operator's word](vouch-during-a-drain-empties-a-shard.md)
- [A vouch for one shard cost another its records](vouch-for-one-shard-costs-another-its-records.md)
- [A vouch could give up records that replicas still had](vouch-gives-up-intact-records.md)
- [A returning replica that still remembered a dead leader ignored every vouch](vouch-ignored-beside-a-dead-leader.md)
- [A vouch gave up the only copy later, when its node was silent for a second](vouch-outlasts-its-poll.md)
- [A vouch got past its check if a returning replica remembered a leader](vouch-passes-for-a-remembered-leader.md)
- [A node that was drained and asked back elected a laggard on an operator's word](vouched-newcomer-elects-a-laggard.md)
- [An old folder and its crash note undid a recovery](old-folder-and-its-note-undo-a-recovery.md) *(open)*
- [A survivor that was built anew stopped a recovered shard](rebuilt-survivor-stops-a-recovered-shard.md)

## Full disks

- [A disk with no byte left cannot free what was written since its last cut (open)](full-disk-keeps-what-follows-its-last-cut.md) *(open)*
- [No leader is elected while the only complete log is on a disk with no byte left (open)](only-complete-log-is-on-a-full-disk.md) *(open)*
- [After an outage of clicks, full disks refused the one record that would have freed them](silent-clicks-fill-the-disk.md) *(open)*
- [A waking zombie can use up a full disk's reserve](waking-zombie-uses-up-the-reserve.md)
- [The backlogs of several shards, arriving together, filled a follower's disk, and trims could not commit](backlogs-of-many-shards-fill-a-follower.md)
- [A backup gave way to a disk that had just been given room](backup-gives-way-to-a-disk-that-has-room.md)
- [A backup kept one follower's disk full](backup-keeps-a-followers-disk-full.md)
- [A copy of the control shard filled a disk to the brim if that shard held more than the catalog](control-shard-copy-fills-the-disk.md)
- [A follower that caught up could take the room that it needed to free itself](copy-takes-a-followers-last-room.md)
- [A follower took entries whatever its room, far beyond its quota](follower-ignores-its-quota.md)
- [A follower that had filled to the brim could not free the room of deleted streams](full-follower-cannot-make-room.md)
- [A shard stopped if it lost a node while another of its replicas was too full to catch up](full-follower-is-needed.md)
- [Two full followers kept even a deletion from committing](full-followers-lock-the-cluster.md)
- [A leader whose disk alone was full refused appends for ever](full-leader-keeps-its-lead.md)
- [A full node lost whole replicas, and kept copies that could not end](full-mark-evicts-a-whole-replica.md)
- [Healing after the loss of a rack filled the survivors' disks, and then not even a deletion worked](healing-fills-every-disk.md)
- [Healing waited for a spare that had no room](healing-waits-for-a-full-spare.md)
- [A leader counts on a follower that cannot write, although another could serve](leader-counts-on-a-follower-that-cannot-write.md)
- [A restarted node that had heard no peer said that its disk was full](lone-node-says-its-disk-is-full.md)
- [One full follower made every backup fail](one-full-follower-fails-every-backup.md)
- [A shard stopped if one follower was full and the other could not hear the leader](one-way-cut-beside-a-full-follower.md)
- [The pages of several snapshots, arriving together, filled a follower's disk, and trims could not commit](pages-of-many-copies-fill-a-follower.md)
- [The leader of a quiescent shard kept the lead although its disk alone was full](quiescent-leader-keeps-the-lead-on-a-full-disk.md)
- [Nodes refused producers before they freed their waste, and logged nothing](refuses-producers-before-it-reclaims.md)
- [Repairs after failed reads filled a node's disk, and producers were then refused](repairs-fill-the-disk.md)
- [A follower that was restarted on a disk with no room never made room](restarted-full-node-stays-full.md)
- [A full disk chose a rewrite that it could not hold, again and again](rewrite-outgrows-a-full-disk.md)
- [A second newcomer hid a full spare](second-newcomer-hides-a-full-spare.md)
- [Writes that waited for a sync stopped counting against a node's room](unsynced-writes-not-counted-against-room.md)
- [`tagline up` never got ready, and started no workers, if a full follower had been left behind](up-waits-for-a-full-follower.md)
- [A trim cannot commit if it needs a wiped follower that has no room for its copy](wiped-follower-has-no-room-for-its-copy.md)
- [Disks that fill with young state stop billing until an operator acts](young-state-fills-the-disk-for-good.md)
- [`status` misjudges a full disk](status-misjudges-a-full-disk.md)

## The controller, commands and deployment

- [After a power cut, one missing replica of the control shard stopped every stream](full-stop-without-one-control-node.md) *(open)*
- [A drain that could not end waited in silence, even after it was undone](a-drain-that-cannot-end-says-so.md)
- [`job upgrade --wait 500000000000y` panicked](a-very-long-wait-panics.md)
- [A command whose output was closed stopped halfway, and exited 0](closed-pipe-cuts-a-command-short.md)
- [Commands printed other bytes than were stored](commands-print-other-bytes-than-were-stored.md)
- [The console hid an unconfirmed lag, and repeated a compacted topic's page](console-hides-doubt-and-repeats-a-page.md)
- [`deploy/cluster start` never finished when it replaced a lost machine](deploy-cannot-replace-a-dead-machine.md)
- [`deploy/cluster` could install half a program](deploy-installs-half-a-program.md)
- [`deploy/cluster` kept a misspelt founder after the list was put right](deploy-keeps-a-misspelt-founder.md)
- [`deploy/cluster` overwrote the options that an operator had added](deploy-overwrites-an-operators-options.md)
- [`deploy/cluster`, run without its state folder, broke the cluster](deploy-without-its-state-breaks-the-cluster.md)
- [A drain gave one of three racks the majority of every shard](drain-gives-one-rack-every-majority.md)
- [Draining a dead node waited for `--heal-after`](drain-of-a-dead-node-waits-for-heal-after.md)
- [The first drain of a lost rack never ended](first-drain-of-a-lost-rack-never-ends.md)
- [A node with a frozen catalog gave wrong answers](frozen-catalog-gives-wrong-answers.md)
- [After a rack's loss, healing puts a majority of a shard on one rack](healing-puts-a-majority-on-one-rack.md)
- [The metrics could show a stalled job as well, with no sign of doubt](metrics-hide-an-unconfirmed-lag.md)
- [A migration called a sound join damaged](migrate-calls-a-sound-join-damaged.md)
- [A migration parted keys from their state](migrate-parts-keys-from-their-state.md)
- [A node that was off while all its peers were replaced ran on alone](node-outlives-all-its-peers.md)
- [While a node was down, commands put a shard's majority on one rack](node-that-is-down-lets-a-rack-get-a-majority.md)
- [A shard lost its majority with one rack, while a replica moved within that rack](rack-lost-while-a-replica-moves.md)
- [The README's SQL example never ended](readme-sql-example-never-ends.md)
- [The rolling upgrade from 41a63c04 must go on holding](release-is-upgraded-while-it-runs.md)
- [A dead replica that could not be replaced kept a second one from being rebuilt](second-dead-replica-is-never-rebuilt.md)
- [A setting that equalled its default was forgotten](setting-that-equals-its-default-is-forgotten.md)
- [Starved workers made the controller doubt itself](starved-workers-make-the-controller-doubt-itself.md)
- [Three wrong answers of `status`](status-calls-a-distant-cluster-down.md)
- [`up` could not resume after a node had been removed](up-cannot-resume-after-a-node-is-removed.md)
- [`up` could fail when it resumed a cluster with more log nodes](up-resumes-with-more-log-nodes.md)
- [`wait` ended before shards had five replicas](wait-ends-before-five-replicas.md)

## Security and limits

- [Committed offsets could take all the memory of each coordinator in turn](committed-offsets-crash-each-leader.md) *(open)*
- [A removed user kept access at nodes that were cut off](removed-user-keeps-access-at-a-cut-off-node.md) *(open)*
- [A user with no rights could push a shard's stamps an hour ahead](user-without-rights-pushes-stamps.md)
- [Setting limits on streams could make the catalog too large for a record, which crashed every controller](a-catalog-cannot-be-made-to-outgrow-its-record.md)
- [An administrator could not finish a recovery in format 20](administrator-cannot-finish-a-recovery.md)
- [An administrator who had logged in could vouch for a node, but not give up its lost records](administrator-cannot-give-up-lost-records.md)
- [An administrator could not stop a job](administrator-cannot-stop-a-job.md)
- [A backup gave an administrator password hashes](backup-gives-an-administrator-secrets.md)
- [Nothing warned before certificates expired](certificates-expire-without-warning.md)
- [A user could undo the change that was to lock that user out](changed-user-undoes-the-change.md)
- [A deleted ACL stayed in force](deleted-acl-stays-in-force.md)
- [A group's description named a hidden stream](group-description-names-a-hidden-stream.md)
- [One user's groups could take 512 MiB on every shard, all of it on one node](groups-fill-every-shard.md)
- [A login that was begun before a user's removal could be finished after it](half-done-login-outlives-removal.md)
- [One Produce, Fetch, CreateTopics or LeaveGroup could hold a node's Kafka thread](long-loops-freeze-the-kafka-door.md)
- [A member could push a tag's offsets past 2^60, and then no replica loaded its checkpoint](member-pushes-offsets-too-far.md)
- [A migration multiplied producers by users](migrate-multiplies-producers-by-users.md)
- [One user's seeks queued in a node's store without limit](native-calls-queue-without-limit.md)
- [Searches that came faster than the disk answered them took all of a node's memory](native-queries-take-all-memory.md)
- [One reader could take all of a node's memory, by subscriptions or by slow fetches](one-reader-takes-all-memory.md)
- [One ListGroups could hold a node's Kafka thread for minutes](one-request-freezes-the-kafka-door.md)
- [The overview named a hidden stream](overview-names-a-hidden-stream.md)
- [A stranger could test guesses at a password offline](password-is-guessed-offline.md)
- [A record could command the operator's terminal](record-commands-the-operators-terminal.md)
- [A revocation that was asked again was confirmed too soon](repeated-revocation-is-confirmed-too-soon.md)
- [One user could end a node with Kafka requests that held far more memory than they were counted for](requests-hold-more-than-is-counted.md)
- [Every local account could read a secured node's records and password hashes](secured-folder-is-open-to-all.md)
- [Two budgets did not shrink with a node's memory](small-node-keeps-full-sized-budgets.md)
- [One Kafka request could take gigabytes to decode](small-requests-take-gigabytes.md)
- [The status showed a rejected record to any user](status-shows-records-to-any-user.md)
- [Clients that did not read their answers could take all of a node's memory](unread-answers-take-all-memory.md)
- [A user was told that a stalled job was well](user-is-told-a-stalled-job-is-well.md)
- [On a starved machine, a very wide fetch cost the leader its lead every time](wide-fetch-unseats-its-leader.md)
- [Wide fetches killed a small node](wide-fetches-kill-a-small-node.md)
- [Producers that wrote to very many partitions made every entry slow, and one pause started a loop of elections](wide-producers-freeze-every-node.md)
- [A user who may only write a stream could not describe it](writer-cannot-describe-its-stream.md)
- [Silent connections shut a newcomer out of a secured node](pending-logins-shut-out-a-newcomer.md)
- [`status` showed an advertiser's total to a user who could only send refunds](status-shows-an-advertisers-total-without-the-right.md)
- [The console showed a removed user new records as a cut healed](removed-user-reads-as-a-cut-heals.md) *(open)*

## Tests and the simulator

- [The tests' probe for free ports could keep the port from its user](a-probe-kept-its-port.md)
- [In chaos runs, a restarted process's first connections could escape a partition](a-restarted-process-escaped-its-cut.md)
- [The simulator took a step of time that its operator had accepted for a broken promise](acceptance-at-a-new-leader.md)
- [The audit demanded records of a shard whose disks it kept full](audit-demands-records-of-full-disks.md)
- [`tagline chaos` failed a node that had made room](chaos-fills-a-disk-in-vain.md)
- [The simulator's checker of time did not allow for a jump of the monotonic clock just before an acceptance](checker-misses-a-jump-before-an-acceptance.md)
- [A message outlived a simulated restore (a fault of the simulator)](envelope-outlives-a-simulated-restore.md)
- [The last reading of a chaos run could lose a race with retention](last-reading-races-retention.md)
- [A run of `simulate retention` could end before it had seen what the streams keep](retention-run-ends-before-its-survey.md)
- [A run of `simulate room` could end without a last trim, and then demanded that a full follower catch up](room-run-ends-before-its-last-trim.md)
- [A run of `simulate room` could demand a record of disks that kept records fill](room-run-ends-on-full-disks.md)
- [The simulator shrank a disk below what it held](simulated-disk-shrinks-below-its-contents.md)
- [The simulator's producer trimmed what the check of tables reads](simulated-producer-trims-what-the-check-reads.md)
- [A test of a move set its scene only if the newcomer caught up at the right moment](test-of-a-move-depended-on-its-timing.md)
- [Some tests could fail on a slow machine although the system was right](tests-that-raced-the-clock.md)
- [The simulator's time checker missed that time had been set far back between two records](the-time-checker-missed-a-low-between-two-records.md)
- [The simulator's check of logged time failed on runs that were right](time-check-fails-on-records-in-doubt.md)
- [A scene of `tagline chaos` sometimes had no zombie to refuse](zombie-whose-leader-dies-is-not-refused.md)
