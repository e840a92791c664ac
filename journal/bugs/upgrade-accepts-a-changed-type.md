# The probe of stored types missed parts of them, and could crash

**How it showed.** In `upgrade-accepts-a-changed-type.patch`, a `u64` behind a date became an `i64`, and the upgrade was accepted. In `mended-type-is-refused`, a mended
key showed parts that the faulty one had hidden, so the upgrade was refused. In `probing-a-stored-type-crashes-the-program`, a transparent recursive type overflowed the
stack, and a type that panics at foreign text ended the program.

**Cause.** The probe offered one made-up value for each leaf, and ended at the first refusal or recursion. It noticed recursion only in named types.

**Fix.** After a refusal or a panic, the probe tries other values (`state/src/schema/sample_values.rs`). It gives a type that contains itself a small value and goes on, and it
probes a map's value even if the key refuses. A part that is still not reached is described from its type's name, if that is a standard type or one that the job
stores elsewhere (`unreached_parts.rs`). Otherwise the job is refused at its start, and told to use named fields.

Making that small value may take another variant and another guess inside it, so up to three nested guesses change together. With one at a time, honest
types that contain each other, such as a formula and its atoms, were refused.

A hand-written `Deserialize` may read a kind first, and choose what follows by that. So the first four parts that such a visitor reads are each tried with every
integer below 256, every variant and every made-up text, and what differs is recorded under its condition (`conditional_parts.rs`).

**Tests.** `stream/tests/jobs/hidden_types.rs`.

**Cost.** A few jobs that used to start are refused: those with a tuple in which a type of their own follows one that takes none of the guesses. Probing wraps the panic hook, to print nothing.
A type with a hand-written visitor is probed up to 256 times more for each of those parts.

**What remains.** A part that is read only after some other value, such as a large magic number, or after two values together, is not compared
(`known_issue_a_part_that_is_read_only_after_a_large_number_can_change_its_type`). No probe can close that gap. Whatever values it tries, there is a 64-bit kind that it
does not, and two versions that differ only behind that kind answer every probe alike. To refuse all hand-written visitors would refuse honest types of other crates.
The stored bytes cannot close it either, because they name no types: the byte 2 is the `u64` 2 and the `i64` 1, and each version writes back exactly what it has read.

So no fix is possible that goes by the two programs' probes and by state as it is stored now. One that stores more is possible, and was not attempted. It would keep a hash of its layout with each such value, and stop a task that reads another.
That changes the format of every job's state, and it finds the change only after the upgrade has been accepted.

It was also proposed that `upgrade --check` decode a sample of the real state with both versions, and compare the calls that each makes. But the old type is not there to ask. A type that is edited in place changes in every version that the new
program lists, so both would make the same calls. And its workers read the state as soon as they take over the running version's tasks, before anybody runs `job upgrade`. Trying more values does not work either: each is part of the recorded shape, so running jobs would seem to have changed.

The evidence must therefore be left by the old program, when it writes. The cheapest form that we see is for the read-back of each value to hash the calls of a hand-written visitor, and to keep one value for each new hash, in a store of the task's.
A program that restores the task decodes those first, and stops if a hash differs. That needs a new store in every job's shape, a rule for rescales, and the same for shuffled events. It has not been built.

The manifest of a [replacement](../replacing-a-job.md) does not help. Its types come from the same probe, so a replacement misses the same changes.

A program built with `panic = "abort"` still ends if a type panics.

**The argument was checked** by a separate review. It holds for probes: a type that refuses unknown kinds is already reported as hidden, and one that accepts them gives no hint of the kind that it treats differently. It does not hold for the bug, as the page says itself, so that is open.
The review weighed two smaller forms of the stored evidence, and built neither. A hash after each value needs no new store, but a key cannot have one, and every read of a type with a hand-written visitor would pay for it. Stopping the old program when it first writes a value that the probe has not described would break jobs that work today.
