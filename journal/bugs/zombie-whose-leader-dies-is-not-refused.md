# A scene of `tagline chaos` sometimes had no zombie to refuse

**Found by** CI. In 2 of 8 runs, "make a zombie, and kill its leader" counted no refused append, although every answer was right.

**A wrong guess.** We took the counter for one in memory, which the killed node had lost. It is replicated state.

**Cause.** The scene holds the zombie's last appends in the network, so that they arrive for certain. Those for the killed leader never arrive. Tasks are placed near their leaders, and in the failed run all five of the worker's tasks were on one shard.
On waking, the worker could then hear of its replacement before it sent anything more.

**Fix.** That zombie wakes deaf for a second, so it sends its appends again to the next replica. The scene demands what it did before, and now meets the new leader's fence. Four runs had 13 to 25 refusals.

**A second fault of the testbed.** Overloaded runs ended with clicks that had "no outcome". A test of the core restored such a run's data, and the clicks were only late. Any finding cut the last wait from 30 s to one, also "nothing was refused". Now only a wrong answer does.
