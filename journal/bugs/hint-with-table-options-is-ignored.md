# A hint was ignored

**Found by** the independent test of SQL on 2027-01-08. The case is `hint-with-table-options-is-ignored`.

**How it showed.** A job with `/*+ OPTIONS('scan.startup.mode' = 'latest-offset') */` started without a word, and shipped all old orders.

**Cause.** The tokenizer dropped a hint like any other comment.

**Fix.** A comment that starts with `/*+` is refused.

**Test.** `a_hint_is_refused_wherever_it_stands`.
