# The guide's invoices took in the next month's clicks, and billed some twice after a restore

Fixed. A review that followed the manual as a new user found it. The cases are [`januarys-invoice-has-februarys-clicks`](../../tests/cases/januarys-invoice-has-februarys-clicks) and [`clicks-are-invoiced-twice-after-a-restore`](../../tests/cases/clicks-are-invoiced-twice-after-a-restore), which run the guide's own statement.

The guide invoiced a range of `seq`, up to the last row that was dated in the month. One late refund made that an invoice of 53 clicks for a month of 3. A restore gives the numbers out again, so two invoices asked for 2,010,000 where the clicks cost 1,020,000. The ledger was right both times.

The statement now keeps a table of invoiced items, and invoices the rows that it lacks. An item is an impression or an adjustment, and not a click: after a restore, another click on the same impression may be the one that is charged. An id that is used again gets a number.

Ending the range before the first row of the new month cures only the first fault. The cost is a second row in Postgres for each charge, and a scan of `charges` for each invoice.
