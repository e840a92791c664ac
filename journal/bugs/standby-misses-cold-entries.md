# What went wrong

An independent test of billing, by a model that had not written the code, found this by reading. It has no case on real processes.

A standby could miss cold entries of an expiring map after it took over, so billing could have called a valid click `no_impression`.

## Cause

The fingerprints of cold blocks are gathered while indexes are fetched, and become searchable when the last index has been loaded.
If the last fetch found its span trimmed, no index was loaded, so that step was skipped.

## Fix

`BlockStore::supply` makes them searchable whenever nothing more is awaited.

## Test

`a_standby_finds_cold_entries_though_the_last_index_that_it_awaited_was_trimmed`.
