# A followed registry's lagging server made billing reject clicks for good

Fixed. The case is [`lagging-registry-server-loses-clicks`](../../tests/cases/lagging-registry-server-loses-clicks).

## What went wrong

A producer registers a schema and at once sends records. The servers of a registry learn of it at different times, so a node believes a denial only after two seconds. That rule had two holes.

| Trigger | Cause | Clicks charged, of 20 |
| --- | --- | --- |
| The schema refers to another, and the question about that one reaches a server that is a second behind. | One denial of a reference was believed at once. The schema was copied into the log without it, and no copy is ever replaced. So every later record of that schema was rejected too, and sending it again could not help. | 0 |
| The setting lists two servers, and one is four seconds behind. | The node asked both and took the first answer, although the other server had the schema. | 10 |

Both showed in two runs of two. With no server behind, all 20 were charged.

## The fix

A schema whose reference is denied counts as missing itself. It gets the same two seconds, and nothing is copied, so the next record asks again. A denial counts only if every listed server gives it.

The price is that a record which names a plausible id in vain holds up its task while any listed server is down. An operator can end that by taking the server off the list.
An id that is far above all copied ones, as most damaged records have, still takes the first answer.

| Option | Verdict |
| --- | --- |
| Wait for a missing reference for ever | A registry may have deleted it for good, and one old record would then stop the job. |
| Wait a moment for the other servers after the first denial | That is one more guess, and a server that is slow for longer loses records again. |

## What is left

Behind one URL, a node cannot ask each server. If the one that answers is over two seconds behind, records are rejected until it has caught up. Sending them again then charges them.
That has [since been fixed](registry-behind-one-url-loses-clicks.md).
