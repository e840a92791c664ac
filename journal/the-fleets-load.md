# The fleet's load

The standard load has 100-byte events of one shape, from six producers of one library. Real ad logs are wide, vary in shape, and come from hundreds of servers.
`bench/billing --load fleet` is such a load, and [its manual](../bench/fleet/README.md#the-fleets-load) describes it. These choices were made by reasoning. Nothing was timed.

## One generator, and relays

The standard load's senders in Java and C each have a copy of the recipe. Three copies of a recipe with drawn shapes and three faults would drift apart, and the judge would not notice,
because it sees only the fields that the job reads. So Go makes every event, and pipes it to a relay that only calls its library.
The relay returns each acknowledgement, which also lets the judge prove lateness for these libraries. The price is two more copies of each event, in the load's own cores.
If that limits the rate of a machine, the other option is to send the shapes to the relays as templates.

## Sizes without padding

A field of filler would be the easy way to reach a size, but a parser can skip one long string far faster than thirty short fields. Each field instead knows its least and greatest length,
and a shape takes fields until its least is 600 to 900 bytes, passing over any that could take its greatest beyond 1,500.

## 200,000 advertisers without a table

The standard load looks an advertiser up in a table of 2^20 entries, in which the last of 200,000 would have a fifth of an entry. The fleet's load inverts the integral of the Zipf law instead.

## Faults that the judge can work out

Each fault is a function of the options, so the judge still remembers nothing that was sent. A redeploy is the only one that leaves an answer open: a click and its duplicate
may be sent by the old client and the new one. Waiting for the old client to finish would settle their order, but would stall the other producers of its goroutine and count as the cluster's latency.
So the judge accepts either order for exactly those pairs.
