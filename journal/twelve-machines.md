# What limits twelve machines

## The questions that one machine cannot answer

On loopback a packet costs a few microseconds and bytes are nearly free. Twelve machines of 8 cores took only 6.6 million events a second, with half of their cores idle.

1. At 2, 6 and 10 million events a second, what is full: a thread, the disk or the network? What are the packets for?
2. How much does the network carry, and does a small message wait behind bulk even on a connection of its own? [`link-model`](link-model/main.go) asks that without Tagline.
3. How many shards, tasks and partitions suit this size?
4. Do fewer entries in flight, sending to both followers at once, more pushes, fewer bare acknowledgements or another congestion control shorten a click's wait there?
5. With columns, 10 million events a second were taken, but some charges waited for seconds. Was that the cluster, or the one machine that both sent and judged?
6. Do 32 machines hold 20 million through the loss of a rack, and with how many shards? Do 220 of one core hold 4.4 million?
7. With ten minutes of impressions, how long does a charge wait when a rack dies, with standbys and without?
