# After an outage, an open transaction gets covered refunds rejected

**Found by** a test of the fixes to billing and watermarks, before they were released. The case is [`outage-with-an-open-transaction-gets-covered-refunds-rejected`](../../tests/cases/outage-with-an-open-transaction-gets-covered-refunds-rejected).

**How it showed.** After an outage of 40 s, 20 of another producer's 20 refunds were rejected while the interrupted transaction stayed open. Release 0.6.0 rejected none.

**Cause.** To [hold watermarks back](outage-makes-a-transactions-punctual-rows-late.md), the partition's marks said that the logged time was ahead of the wall clocks by the outage. The ledger does not wait for charges when the log is over 30 s ahead.

**Fix.** That change was undone, and a mark now has a hold of its own for watermarks. To claim that the wall clocks had leapt too would be false as well, and jobs believe a leap after 30 s.

**Tests.** The case, and `an_outage_holds_a_transactions_tags_until_it_is_published_and_changes_no_clock`.
