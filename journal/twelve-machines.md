# What limits twelve machines

## The questions that one machine cannot answer

On loopback a packet costs a few microseconds and bytes are nearly free. Twelve machines of 8 cores took only 6.6 million events a second, with half of their cores idle.

1. At 2, 6 and 10 million events a second, what is full: a thread, the disk or the network? What are the packets for?
2. How much does the network carry, and does a small message wait behind bulk even on a connection of its own? [`link-model`](link-model/main.go) asks that without Tagline.
3. How many shards, tasks and partitions suit this size?
4. Do fewer entries in flight, sending to both followers at once, more pushes, fewer bare acknowledgements or another congestion control shorten a click's wait there?
