# A small machine that is full paces its producers

**Decision.** While a machine has no CPU to spare, its node answers each producer's requests one at a time, up to 40 ms apart (`kafka/src/answer_pacer/`).
A full machine of one or two cores is not taken to have a slow disk unless its syncs take 100 ms. Workers that run no task beat twice a second (`controller/src/spare_workers.rs`).
On 53 one-core machines, pacing took the p50 from 30.6 ms to 23.8.

All three come from `4107e49`, and so does that figure. Its `journal/answer-pacing.md` has the race against eleven other settings. They were not raced again one by one.
[benchmarks.md](earlier-benchmarks.md#clusters-in-050) has the present figures.

| problem | how it was known | cure |
| --- | --- | --- |
| Each producer sends each leader a request for every linger. | Those were half of a one-core leader's packets. | A producer has at most five requests open, so spaced answers make it send fewer and fuller ones. |
| A sync's time includes its waits for the core, so a full leader looked sick beside its idle followers. | Leaders handed over 90 times in 16 s. | Nodes tell their peers whether they are short of CPU. |
| Two workers in three run no task in a large cluster. | Their beats were most of the 8,000 packets a second on the controller's machine. | They beat slowly, which left 4,600. |

## What differs from the first version

The pause is kept by the connection, between two writes. It used to be passed from each request's future to the next.
Only machines of up to two cores say that they are short of CPU, since on larger ones a disk's thread seldom waits for a core.
A least gap of 4 ms between the markers of large jobs was left out. Its gain had been within the noise, and leaders now pace their rounds themselves.
