# `status` showed an advertiser's total to a user who could only send refunds

Fixed. A test of the operator's tools found it. The case is [`status-shows-an-advertisers-total-without-the-right`](../../tests/cases/status-shows-an-advertisers-total-without-the-right).

The reason for rejecting a refund quotes the ledger, and `status` showed it to whoever may read the refund's stream. Any job's reason can quote its state in that way.
A reason that comes from an operator, and not from a decoder, now needs the right to read all of the job's inputs, from which that state follows.
