# Sinks and stopped jobs were missing from the metrics

Fixed. A review that followed the manual as a new user found it. The cases are [`worker-with-a-sink-is-never-ready`](../../tests/cases/worker-with-a-sink-is-never-ready), [`sinks-rejects-raise-no-alert`](../../tests/cases/sinks-rejects-raise-no-alert) and [`stopped-job-vanishes-from-the-alerts`](../../tests/cases/stopped-job-vanishes-from-the-alerts).

A sink's thread sent its reports to the controller, but not to the worker's own pages. So `/readyz` called it restoring for ever, and a sink that rejected 62% of the charges raised no alert. It now posts them to both. A sink that has failed makes its worker unready, as any failed task does.

The nodes left stopped jobs out of every series. Their lag is now shown, and `TaglineJobStopped` fires if it grows.
