# A replacement wrote rows that both queries drop

**Found by** the review of the known issues, where it was KI-102.

**How it showed.** A filter moved from behind an `OVER` to before it, and 65 to 70 of 75 refunded sales were written. Behind a deduplication, 5 to 10 were.

**Cause.** Rows that an operator held had passed the old query's conditions before it, and met only the new query's conditions after it. Joins, windows and top-N had the same fault.

**Fix.** Conditions are compared by their lineages. If one before an operator is new and one after it is gone, the old job finishes a deduplication's waiting rows, and any other operator's state is a loss. Conditions on an aggregate's value do not count, since they cannot move.

The first fix advised adding the new condition in one replacement and removing the old one in the next. The tester of that fix showed in `moving-a-filter-in-two-steps-writes-dropped-rows` that the same rows then escape. So from format 23 on, the catalog records which operators were kept behind a stricter condition, and that lasts as long as their state.

**Tests.** The parts named `moved` in `sql/tests/sql/mutated_replacements.rs`.

**Cost.** Such a change needs `--allow-drop`, even once the earlier rows have left the operator.
