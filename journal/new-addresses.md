# New addresses

**Decision.** Addresses stay in the topology. A node that is not where the topology lists it tells the nodes that it needs where it is, and they dial by that hint
for ten seconds. That is enough for the control shard to form, and the controller then changes the topology as it always could.

## The problem

A cluster that was started on its folders at other addresses ran, logged no error, and served nothing. Each node dialled the addresses in its folder. The controller
already took a node's address from its beats, but there was no controller until the nodes had found each other, and they could not until there was one.

## The options

They were weighed by reasoning. Only the last was built.

| option | verdict |
| --- | --- |
| A command that rewrites each stopped folder | It must be run on every machine with the same list, and a folder that was missed has another topology under the same version. It does nothing for one node that moves. |
| The command line's list overrides the topology | Only founders are in `--create`, and a list that is out of date would override a right address for good. |
| Take addresses out of the topology, and gossip them with a counter for each node | The counter must be stored, and a folder that was rolled back has an old one. Clients would need the gossip too. |
| **Hints that lapse, from the node itself** | Nothing is stored and nothing is ordered. In a cluster where nobody has moved, it sends nothing. |

A wrong hint costs only time, because each connection names the cluster and the node that it is meant for. A node takes a hint only from the node that it is about.
What it hears at second hand is just an address to try, so a stale one cannot go round for ever. It calls only on the control shard's replicas and on those with which it
shares a shard, so a thousand nodes that all move do not each call on a thousand.

## What an address had been guarding

Two processes could not be the same node, since they could not both have its address. Now a copy of a folder could run beside the original, and vote twice. So a node
that has moved first asks at its old address, and waits while something answers for it there. It goes on asking while it announces itself. An empty folder may not take
over an id at a new address, unless it is forced to. None of that sees a twin that is cut off, so the guarantees now state the assumption.

A starting node counts the nodes of other clusters that answer at its peers' addresses, and refuses its folder if they are most. After `up --port`, another local cluster
may well have the old ports. So a node that has itself moved counts only the addresses on its command line.

## Clients

A worker is connected to the controller's node and to little else. If the nodes moved one at a time and that one went last, it would know no address at all. So a
node sends its topology to all its clients when an address has changed, at most once a second. A worker's sessions share one directory, since an idle one has no
connection to be told on. And a process that reaches no node asks again at the addresses that it was started with, in case those are names that now lead elsewhere.

The simulator has no addresses, so only the tests on real processes cover this. The largest had five nodes.
