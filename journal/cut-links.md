# Connections go round a cut link, and nothing is placed around it

A call that gets no answer is raced against calls through other nodes, which copy its bytes. With one link between two machines cut for good,
the longest wait of a charge in `tagline chaos --links` was 189 to 844 ms, and with two links 737 to 831 ms. Before, some charges waited for as long as the cut lasted.

## The problem

Every part of Tagline took its own view of the network for everyone's. With three machines and one cut link, each shard kept its leader and its majority, and yet:

- The controller dropped a worker's complaint about a node that it could not hear itself, so that worker's tasks waited for ever.
- A node named only the leaders and coordinators that it could reach, so Kafka clients that asked it waited for ever.
- A follower that was cut off from its leader fell behind for good, which left its shard with two copies.
- A worker pinged a quiet feed once in ten seconds, so even where its tasks were moved, charges waited 5 to 9 s.

Three earlier fixes had each cured one case: [avoiding the worker, shunning the node, and asking after lost workers](bugs/worker-cut-off-from-one-node.md). A fourth passed on ticks and policies.

## The options

| | verdict |
| --- | --- |
| Gather who reaches whom at the controller, and place tasks, leaders and coordinators by that | This was the plan, and was dropped before it was built. A task after a shuffle reads from every shard, so one cut link costs either a whole worker or all of a node's leads. The wait includes a takeover, and so grows with the state. The controller is itself at one end of some links. Kafka's metadata and the lagging follower would each have needed a further fix. |
| Pass on requests in the log's protocol | Not built. The relay would have to know subscriptions, credit and rights, and Raft would need its own. |
| **Relay the connection's bytes** | Chosen. It is one mechanism, below every protocol. It keeps no shared state, and costs nothing while calls are answered within 50 ms. |

The choice of relay could have been made in the session, by trying the next way at each timeout. But its timeouts double, so a wrong first choice would have cost 0.4 s and a second 0.8 s.
In a race, each costs 50 ms.

At first the calls themselves raced. A test's log then showed a relay in use with no link cut: the target had started between the direct call's refusal and the relay's call.
A losing call could also still arrive, and make a slow peer drop the winner. So only probes race now, and the direct call gets a last chance before one relay is used.

## What each part gains

- The relay alone ends the waits that had no end.
- The closer watch on quiet feeds bounds the time until a cut is noticed at about 1.4 s, where it was 10.2 s. An idle worker's thread pays with at most 33 pings a second, which is what
  it already sent with 330 leaders. So the bound of two seconds on an *idle* link holds up to about 50 leaders. A link that carries three messages a second is watched as closely at any size.

## At scale

A caller cannot tell a cut link from a dead machine, so it tries relays for those too. Its pause between tries for one node is 250 ms times the number of nodes that it misses.
It therefore makes at most twelve calls to relays in a second, for one dead node or for forty. The first try for each node is not held back, so the loss of a rack's power costs one burst of three calls for each
broken connection. A first refusal, which is how a killed process shows, tries no relay at all. None of this has been measured on more than one machine.

## What was checked

- `simulate links` cuts any one or two links for good, one way or both, under the real controller, with busy and with idle links. No payment may wait over 2 s for each cut, and every replica must keep up.
  It has the real choice of relays and the real timeouts of sessions. The sockets are a model. The other subjects have no relays, so their cuts are as hard as before.
- `tagline chaos --links` does the same to real processes. The figures above are from two runs of a debug build on a busy machine, at 2,000 and 3,000 events/s.
- With three network namespaces and dropped packets, 200 clicks were charged within a second, and 40 new producers and 30 new consumers of librdkafka all got through.

One seed failed at first. Its link was cut one way, and the model went on delivering the node's pushes, so the worker never noticed that its markers were lost. TCP stops sending after a timeout without acknowledgements,
and for a while the model did too. Five of 1,000 seeds then failed, for a slip in that model and for a real flaw: a push that still got across put off the next ping. A worker now pings each second whatever it hears.
Those five seeds and 1,000 fresh ones then passed. With namespaces, a cut in one direction under a steady flow of clicks delayed no charge by more than 0.79 s.
The pings made the change to the model needless, so [a review](reviews/log-and-relays.md) took it back.

## What was deleted

Shunning a node, with its part in the placement of leaders. The controller's search for workers at other nodes. The passing on of ticks and policies.
Avoiding a worker stays, for one that has no way at all to some node.

## What is left

- The controller gives a worker up after a third of a second, which is before any relay is in place. So a cut of that one link costs a takeover, and that worker is idle for about 12 s.
- A proxy that acknowledges a worker's requests and drops them, while it passes the node's pushes, is noticed only when those pushes pause.
- A path has one relay at most.
- A relay's machine carries the cut link's traffic twice, on the log's thread.
