# A renamed librdkafka that only asks for offsets stuck for a quarter of an hour

**How it showed.** It was known from [the work on stuck clients](../stuck-clients.md), whose test was made to fail by renaming the library.

**Cause.** The answers that keep such a client going were given only to one whose name or version shows librdkafka.

**Fix.** A client of an unknown name gets them too, if it greets as librdkafka does and shows no sign of writing or reading. librdkafka asks for ApiVersions in version 3, and counts its requests from 1.
franz-go, which can also be renamed, counts from 0. Another library that is mistaken for it hears of nodes that are down, and may ask one of them in vain.

**Test.** `nor_does_one_that_is_sure_to_answer_and_that_stands_in_to_an_idle_client`.
