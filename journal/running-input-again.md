# A removed job's outputs are not written again unasked

A stream remembers that a removed job wrote it, and a new job may write it only if it is started with `--reprocess`. A stream that any job
uses, running or stopped, cannot be deleted.

A test from outside stopped billing and deleted `rejects`. The job could then not resume, and the error advised `job remove`. The new job
read its inputs from the start, into the same `charges`: 200 charges for 100 clicks. We had thought of exactly-once as a promise of one
job, and the consumer of a stream sees no jobs.

The options for starting again:

- **Remember which inputs an output was computed from**, and refuse only those. This misses chains: a job that feeds this one can be run
  again into a new stream, which then looks like new input.
- **Start the new job where the old one stopped.** Its state is gone, so billing would number charges from 1 again and would find no
  impression for the next ten minutes of clicks. That is a wrong bill with no warning. `job stop` and `job upgrade` do this properly, so the
  errors now name those.
- **Refuse only if the outputs have records.** The controller does not know their ends, and a task of the removed job can still commit
  after the check.
- **Refuse any output that a removed job had.** Chosen. It is one field in the catalog, and is judged with the start itself. The cost is that
  a job that wrote nothing also needs its outputs deleted, or the flag.

For deletion, the alternative was to create a missing output again when the job resumes. That does nothing for inputs, whose offsets are in
the job's state, and a shorter retention frees the same space. Refusing also removed the check for deleted streams at a resume.
