# An outage makes a transaction's punctual rows late

Open. A review of the known issues found it. The case is [`outage-makes-a-transactions-punctual-rows-late`](../../tests/cases/outage-makes-a-transactions-punctual-rows-late).

All nodes were down for 25 s while a transaction was open. Another producer of the partition got through first, and all 50 committed rows were rejected as late.

Watermarks ignore open transactions, whose timeouts stop in an outage. No fix has been tried.
