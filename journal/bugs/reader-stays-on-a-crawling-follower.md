# A reader stayed with a follower whose disk took 300 ms for every page

**How it showed.** `simulate minority` failed on seed 267557791596612. A read with a small window got one record for each access to a slow disk, while two sound replicas stood by.

**Cause.** A follower sent its readers away only when its disk hung for two seconds or more.

**Fix.** It also does so while it is [sick](../sick-nodes.md) with a slow disk, and its reads have waited a second and a half in all, in stretches of 100 ms or more.

**Test.** `a_read_of_many_pages_leaves_a_follower_whose_disk_crawls` in `sim/tests/simulator/lasting_faults.rs`.

**Cost, and what remains.** The other replicas serve those readers. A disk that is slow only on reads, and below two and a half seconds, keeps its readers.
