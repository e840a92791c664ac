# One Kafka request could take gigabytes to decode

**How it showed.** In the case `small-requests-take-gigabytes`, a user with no rights sent one Produce of 64 MiB, a list of topics without names, and took a node past 2.5 GiB. Three Fetches of 8 MiB did the same.

**Cause.** Five bytes of such a list decode to about 550, and the number of things was checked only after decoding. A Fetch also kept its decoded request while it waited.

**Fix.** The decoder reads from a buffer that runs dry after 1,600,000 fields, which also bounds the room that it makes for an array. A Fetch drops its request before it waits.

**Test.** `a_long_list_of_next_to_nothing_is_refused` and `the_widest_and_the_largest_requests_are_decoded`, in `crates/kafka/src/api/decode_limit.rs`.

**Cost.** A request with more fields has its connection closed. One request can still decode to somewhat over 100 MB, by arithmetic, and this fix does not bound the sum over many connections.
