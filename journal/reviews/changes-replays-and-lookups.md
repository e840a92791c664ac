# A model's review of changes to a running job, replays and lookups

No replay reached the live job's outputs, and no change of `attribution` doubled or lost a charge. The faults were in the commands.

## Mended

| What was typed | What happened |
| --- | --- |
| `--output charges=orders`, where clients write `orders` | The replay took the stream over, and its producers were refused from then on. |
| `job state --state accounts --key '"acme"'` | It said "no entries", although the same key was found without `--state`. |
| `job state --key K`, from a program with another version of the job | Only tables were asked, so a held impression gave "no entries". |
| `--from '2027-01-08T09:30[Asia/Tokyo]'` | The zone was ignored. It is refused now. |
| `--from '30M ago'` | It meant 30 months. It is refused now, while `Yesterday`, `NOW`, `2H ago` and `GMT` are taken. |
| `--output-suffix --reprocess`, as from an empty shell variable | A job started, with outputs such as `charges--reprocess`. |
| `status --json` | It lacked the warning of a single replica. |

## What held

| Question | How it was tried |
| --- | --- |
| Can a replay write the live `charges`? | Without new names, with some, with `charges` as a new name, with `--reprocess`, beside a stopped job, and by an upgrade of its `replay.` parameters. Each was refused. The controller checks ownership too. |
| Can another `attribution` double or lose a charge? | Five changes between 2 s and 60 s under 5,000 events/s, with no faults. `bench billing` judges by one attribution, and reported 62 violations. The streams were then compared with the attribution in force. All 1,974 outcomes fitted, 57 of them only under a longer one, and no impression was charged twice. The other 26 clicks had no impression, and were from the last 6 s, so still held. |
| Rights | A reader of `*` got 200, a reader of `charges` and a writer 403. No login, a wrong password and a removed user got 401. |
| The limit of 512 MiB | 290,000 keys of 500 bytes were served, for about 200 MB of the node's memory. With twice as many it answered 501, and its memory fell. |
| A trimmed `--from` | It was refused, with a later time to start at. |
| A key in an earlier stage | It was found. |
| Keys with spaces, `/`, `&`, `+`, umlauts and leading zeros | All were found over HTTP. |
| Added inputs, shuffles and outputs, another gap, and that no lookup is behind a consumer | These were read, and nothing was found. |

`job remove` asks only at a terminal, and that stays. The released documents give the command without a flag, so a refusal elsewhere would break scripts that follow them.

## Left as it is

- The limit on a lookup's copy is for each table, and not for the node.
- `--param replay.from=...` passes by the check for trimmed input, and the other `replay.` parameters pass by that for clients' streams. `--param` has since come to refuse these names.
- A refused upgrade of `replay.output-suffix` advises `job.adjustable`, which does not help.
- The output of `date`, and zones such as `CET`, are refused as times.
