# Events are taken as producers write them, off the fast path

Billing takes long ids, numeric ids, any spelling of a whole number and Kafka's usual framings. Each unusual form leaves the fast path by a branch of its own, so a usual event
takes 1.0% more instructions than before: 6,231 against 6,170. Cachegrind counted them for 500,000 events of the standard mix through billing's two tasks in memory.

## The problem

Click ids have about 90 characters at Google and 330 at TikTok, and ours had at most 64. Databases write ids as numbers, Python writes `250000.0`, Java `2.5E5` and protobuf `"250000"`.
Serializers add a schema registry's five bytes, Connect's envelope or a byte order mark. All of these were rejected. A `ts` in seconds was worse: it was taken for January 1970,
where three hours shrink to eleven seconds, so clicks far outside the attribution were charged.

## The options

Only the chosen ones were built.

| ids | |
| --- | --- |
| An inline string of 512 bytes | A charge has three ids, so each move of one would copy 1.5 KB. |
| A small-string crate | They keep about 24 bytes inline, so every UUID would allocate. |
| A hash of long ids | The outputs must have the id itself. |
| **64 bytes inline, and the heap above that** | Chosen. `Id` is no longer `Copy`. |

`Packed` had used all 256 values of its first byte. A long text now starts as a text of the one byte 0xff would, which is not UTF-8 and so was never stored.
It takes two particular bytes to get there, and the type probe varies one at a time. So jobs that store a `Packed` keep their fingerprints.

| numbers | |
| --- | --- |
| Parse a float, and see whether it is whole | It rounds `250000.00000000001` to a whole number. |
| **Shift the decimal digits** | Chosen. It is exact, and takes twenty lines. |

A number in a string may have only digits. `"1.000"` is one in some countries and a thousand in others, and a wrong guess would be a wrong bill.
For the same reason a `ts` in seconds is rejected and not converted.

An envelope is recognised by its two names, and only an object whose first name starts like one of them is parsed twice. `Source::json` tries the payload first and then
the whole, since some jobs already describe the envelope in their own types. The other order would give a struct of optional fields nothing but `None`, without an error.
