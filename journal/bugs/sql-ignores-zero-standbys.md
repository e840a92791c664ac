# SQL ignored a setting of no standbys

The independent test of SQL on 2027-01-08 noticed by reading that `SET 'standbys' = '0'` had no effect when a statement resumed its job. Zero stood for a missing setting. The session now keeps the two apart.

The test is `a_resumed_job_keeps_its_standbys_unless_they_are_set`.
