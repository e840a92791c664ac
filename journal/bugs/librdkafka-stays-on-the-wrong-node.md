# librdkafka can stay on a node that does not lead, with `acks=0` or while that node is down

**How it shows.** When it is told of two leaders within milliseconds, librdkafka can [settle on the wrong one](../stuck-clients.md#producers-and-readers-that-stuck).
A node that has refused a connection for a second frees it. A producer with `acks=0` is hung up on at its first refusal, so that second never passes, and its records are dropped
until the leader changes or it is restarted. None of them was acknowledged. A client whose wrong node is down waits until that is back. We have seen neither with a real client.

**Fixed for `acks=0`.** A node counts such refusals by the client's address and user, and not by connection. Another client at that address may get the answer instead, which costs it one more question. The count then starts again.

**Open for a node that is down.** The others could now and then tell librdkafka that a partition has no leader. They cannot tell a stuck client from any other, so every client would pay for that at each failure. It has not been built.

**Tests.** `so_does_a_producer_that_wants_no_answers_and_is_hung_up_on` and `known_issue_a_client_stays_at_a_follower_that_is_down`, in `crates/tagline/tests/kafka/misrouted_clients.rs`.
The race is inside the library, so both speak the protocol by hand, and look for the answer which would free the client.
