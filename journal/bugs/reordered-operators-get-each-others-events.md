# Reordered operators got each other's events

**Who found it.** The independent test of jobs in Rust on 2027-01-08 found it, with the case `reordered-operators-get-each-others-events`.

**How it showed.** After two statements changed places, waiting deposits came out as withdrawals.

**Cause.** Events on their way name a shuffle only by its number, and nothing compared what feeds each.

**Fix.** An upgrade compares the [recorded wiring](../recorded-wiring.md), and refuses that. The same goes for the sides of a join.

**Test.** `keyed_operators_cannot_change_places`.
