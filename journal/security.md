# Keeping others out

## The problem

One port serves Raft, the log's clients, Kafka and HTTP. The log's own protocol can fence any task and trim any tag, and the
command line speaks it. So a password check in the Kafka door alone would have guarded one way in of four. And the log must go on
knowing nothing of users or streams.

## Rights for the command line

1. **Have it speak Kafka.** No new checks, but status, jobs, state and ordered reads have no Kafka API.
2. **A second, administrative protocol.** Every command would be written twice.
3. **Screen the log's protocol.** A client without a member's certificate is a *visitor*. The log hands its login, as opaque bytes, to
   the program that embeds it, and gets back a function that sees each request.

Only the third was built. It is one file, `security/src/authorizer.rs`, that lists what passes. A member's connection never meets it.

Three things were not obvious from the list of requests:

- The catalog holds the hashes, and every command starts by asking for the catalog. Rather than teach the log who asked, the screen
  *rewrites* the question into one that names the user, which no user can ask directly.
- The Kafka door validates each batch, and readers rely on that. A user with the right to write could have gone round the door and
  published any bytes. The screen validates too, and takes no compressed batch, since it runs on the log's thread.
- Reading can write: a reader's nudge raises a shard's stamps, by up to a century. A user's is cut to an hour ahead.

## Revoking

Looking rights up on each request does not stop a subscription or a fetch session that is already open. So a connection's rights are
fixed at login, and any change to the account closes it. That also keeps the catalog's accounts out of the produce path. The close
comes half a second late, or users who changed their own password would never hear that it had worked.

## Members are known by one name

Checking a peer's address against its certificate fails behind a proxy, and adds nothing while every member may do everything.
Accepting whatever the authority signed would make every certificate of a company's own authority a member. So members' certificates
carry one fixed name, which both ends check, beside the host names that Kafka clients and browsers check.

Handshakes run on a thread of their own, because anyone can ask for one, and the log's thread must send heartbeats. The socket then
moves to the runtime that serves it.

## What it costs

With security off, a read or write of a Kafka socket takes two more branches, and each topic in a request one. Nothing is copied, locked or
allocated for a message. That is from reading the code; it was not measured.

With it on: kcat wrote 400,000 records of 1,000 bytes to three replicas, by turns to an open and a secured cluster. This was a
development build on a machine with a load average above 100 on 32 cores, so it shows only that the cost is not a multiple.
[Billing on a quiet machine](earlier-benchmarks.md#what-watching-and-security-cost) later paid 2.5% of its CPU.

| | CPU of the three nodes, s | wall time, s |
| --- | --- | --- |
| open | 2.75, 2.83, 4.60 | 1.07, 1.85, 2.02 |
| secured | 3.55, 4.16, 3.95 | 1.39, 2.07, 1.67 |

## What went wrong

The client took every refusal of a fence to mean that a newer instance had taken over, which had been the only kind. A user without
the right was told so too, until a test read the message.
