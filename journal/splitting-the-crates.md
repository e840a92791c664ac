# Splitting the crates

One script split `log`, `control` and `stream` into ten crates and renamed their files and types, in commit `c26822c9`. Three seeds of each of the simulator's
17 subjects gave the same fingerprints before and after, and billing took the same CPU. The script is in `tools/house` at `7732d005`.

## The problem

`log` had 30,000 lines and four jobs, so every user's job built Raft and the store. Moves and renames conflict with every open branch.

## Options

- Moving files by hand, area by area, would have caused conflicts for as long as it lasted.
- A script can be prepared beside other work, and run again on the newer tree. It moved the files, and then made public whatever the compiler asked for, until it asked for nothing.
  It ran unattended for five minutes. We chose it. In return, the new crates began with exports that were too wide, and with old words in their methods and comments.

## Speed

Calls that now cross crates depend on thin LTO to be inlined. We ran `bench/billing --rate 2000000 --producers 6 --seconds 35` three times on each commit, in turn, on 32 cores.

| | p50, ms | p99, ms | workers' cores | nodes' cores | seconds that the virtual CPUs waited for the host |
| --- | --- | --- | --- | --- | --- |
| before | 39, 80, 39 | 111, 383, 205 | 5.6, 5.1, 5.2 | 6.2, 4.2, 4.4 | 31, 170, 43 |
| after | 36, 63, 56 | 161, 136, 151 | 5.6, 5.3, 5.3 | 4.8, 4.3, 4.4 | 46, 125, 90 |

The host was noisy, and the p50 follows its waits in both rows. So these runs show equal CPU, but would not show a small change in latency.
One clean release build took 145 s before and 108 s after, though the first also downloaded the dependencies.
