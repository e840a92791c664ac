# Dependencies with advisories

`raft` 0.7.0 stays as it was published, with protobuf 2 and `fxhash` below it, and so does `humantime`. Of 293 locked crates, three have an advisory.
Only one of those is a vulnerability, and the version that we build does not have the recursion that it describes.

The count is from `cargo audit` 0.22.1, with RustSec's database of 2027-01-01. `a_change_with_a_million_nested_groups_is_refused_on_a_small_stack`, in `crates/node/src/replica/write/entry.rs`, gives the advisory's input to the one place that parses protobuf.
All else here comes from reading the sources.

## The advisories

| Crate | Advisory | What it means here |
| --- | --- | --- |
| `protobuf` 2.28.0 | RUSTSEC-2024-0437: nested unknown groups overflow the stack. Fixed in 3.7.2. | In 2.28.0, `skip_group` calls `skip_field`, which refuses a nested group and does not descend into it. Raft's messages also travel in our own encoding. We parse protobuf in one place, for an entry that changes a shard's members, and those come only from peers and from the disk. |
| `fxhash` 0.2.1 | RUSTSEC-2025-0057: unmaintained. | It is the hasher of `raft`'s own maps. Its fixed order is what the simulator needs. |
| `humantime` 2.4.0 | RUSTSEC-2026-0542: unmaintained. | It has no dependencies, and no defect is reported. It parses the durations and times in options and in a job's parameters. |

An earlier advisory against `humantime`, RUSTSEC-2025-0014, was withdrawn, but this one stands. It recommends `jiff`. We did not switch, because a running job's parameters are stored as text,
and every later build must read them alike. A new parser would first have to be shown to agree on all that the old one accepts. If `humantime` ever needs a fix, we will write that small grammar ourselves.

## What `raft` has fixed since 0.7.0

Its repository has 32 commits from the release in March 2023 to December 2026. These change behaviour:

| Upstream change | What 0.7.0 does without it | Here |
| --- | --- | --- |
| 557: `next_idx` stays above `matched` | While a leader probes a follower, a rejection whose hint is below `matched` moves `next_idx` back to it. | It can cost time. The leader sends entries again, or a snapshot if it no longer has them. The next acknowledgement raises `next_idx`, and commits depend only on `matched`. A follower that has really lost entries has restarted, and then `forget_progress` resets both numbers. |
| 530: the scan for unapplied changes of members is paged | A campaign loads all committed entries that are not applied. | Those are in memory already, and their payloads are shared and not copied. |
| 589: the buffer of unstable entries shrinks | The buffer keeps its greatest capacity. | It keeps no payloads, and only a few proposals are in flight. |
| 569, 604: read indexes | A new leader drops them. | We use none. A query rides with a proposal. |
| 537, 543, 552, 561 | It lacks two options, and the fixes to one of them. | We need neither option. |

## The options

- **Keep the release.** Chosen: none of the changes above bears on which entries commit.
- **Depend on upstream's Git head.** It has these fixes, and its Prost codec no longer needs protobuf 2. But that codec needs `protoc` to build, and Tagline would no longer build from the registry alone.
- **Copy the crate into the tree.** We would own over 10,000 lines, to change two.
- **Clamp `next_idx` ourselves, after each step.** `raft` has sent its append by then, so this would not spare the work.
- **Move to `openraft`.** It is better maintained, but it runs its own tasks and timers, and the simulator needs a core without them.

Take the next release of `raft` when there is one. Copy the crate sooner if upstream fixes anything that bears on safety.

## Why CI does not check advisories

The database is a Git repository, and our CI reaches only package registries. We found `cargo-audit` in those, but not its database. A copy in the tree would go stale and still pass.
Run `cargo audit` before a release, from a machine that reaches the internet, and expect these three.
