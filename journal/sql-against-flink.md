# Generated expressions are compared with Flink's recorded answers

**Problem.** Two rounds of testing each reported expressions that differed from Flink, and the first round's fix mended only those that were reported. DuckDB, the other oracle, has its own types and patterns.

**Decision.** `tests/sql/flink/generate.py` makes expressions over all types and scalar functions, on 20 rows of awkward values, and records the types and values of Flink 2.2.1.
`cargo test --test sql flink` compares 973 of them without Flink. For a larger sample:

```sh
tests/sql/flink/generate.py --seed 2 --count 5000 >answers.txt     # about 70 s
FLINK_ANSWERS=$PWD/answers.txt cargo test --test sql flink
```

Flink plans, optimizes and compiles each query, and its operator is then called row by row. In a job the first row that fails would end the others.
An expression is judged only on the rows in which its operands agree, so each difference has one cause. Aggregates are not generated.

| seed 2: 4,828 expressions that Flink takes | values that agree, of 96,560 | expressions refused |
| --- | --- | --- |
| Release 0.5.0 | 80,326 | 276 |
| After the fixes | 88,672 | 57 |

Most of the rest are overflows, results that are not finite, places that Flink drops, and Flink's own faults. [The guide](../docs/sql.md#coming-from-flink) lists them.
The test's rules for a listed difference go by an expression's form and operands, so they can hide a fault of ours in the same form. A new seed may need a new rule.

**Fixed,** beyond what had been reported: the types of decimal constants, remainders, `FLOOR` and `ROUND`; most of Java's classes and anchors; and `ROUND` of a wide decimal that is rounded up, which a second seed found.
`FLOOR` and `CEIL` also rejected a decimal of 38 digits if the result needed one more before its places were dropped, as `CEIL` of 99.5 does in `DECIMAL(38, 36)`.
That result is at most 10³⁸, which 128 bits hold, so only the cast that follows now checks the range.

**Not followed.** Flink's `COALESCE(SUM(cost), 0.001)` is 0.00, and its date plus 36 hours is a date. Following it would have silently lost what earlier releases kept. Its `n IN (i, f)` holds for 0 and 0.5.

**Patterns.** Rewriting a few escapes and passing the rest to Rust's engine could never be complete. Now every piece is rewritten or refused, for `fancy_regex`, which has look-around.
Java's `$` needs that, and so backtracks. A text that does not end in a line break therefore uses a second form of the pattern, in which `$` is the plain end. Neither form has been timed.
