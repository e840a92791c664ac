# A script with a refused SELECT started its job

**Found by** an independent test of the operator's tools on 2027-01-09. The case is `script-with-a-refused-select-starts-its-job`.

**How it showed.** A script failed because its `SELECT` named a stream that did not exist, but the job of its `INSERT` was running.

**Cause.** Only the `INSERT`s were judged beforehand.

**Fix.** Each `SELECT` looks for its streams in the same copy of the catalog.

**Test.** `a_script_whose_select_has_no_stream_starts_no_job`.
