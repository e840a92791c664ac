# A ballast file for disks that another program fills

**Problem.** To free space, a node must first write. A node keeps its own writes from using up the disk, but another program can take the last byte. Then
[no leader was elected](bugs/only-complete-log-is-on-a-full-disk.md) (N57), [trims freed nothing after the last cut](bugs/full-disk-keeps-what-follows-its-last-cut.md) (N58),
and [only wholly dead files could go](bugs/full-follower-cannot-make-room.md) (N59).

**Options.** Only the last was built.

- Fetching entries from a replica that does not lead, or a cut at the last synced batch, would each cure one of the three, with a new protocol.
- A file that is deleted whole when the disk is full gives its room to whichever program filled the disk, if that still runs.
- A file that is shortened by what each refused write needs cures all three. The store counts it as free space, so no rule about space changes, and neither does any format.

**Size.** It is an eighth of the room below which space is low, so 128 MiB. That fits a segment and a rewritten table. A node stops its own writes at a sixth, so the file does not make a node fill the file system by itself.

**On a roomy disk.** At first the file was made only below 8 GiB free, so that an idle node's directory stayed small and quick to copy. A program that took over 8 GiB within 250 ms, as one `fallocate` can, got there first.
A small store needs little to free room. So the file now always exists, and on a roomy disk it is a power of two near an eighth of the store's files, between 256 KiB and its whole size.

**What remains.** A program that goes on taking whatever the node frees uses the file up in the end. No reserve can prevent that, since each round of freeing hands its room to that program, and the node has nothing to refill the file from.

**Tests.** `a_node_whose_last_byte_another_program_took_frees_a_partial_trim` was an expected failure, and now passes unchanged. The tests whose names begin with `the_ballast` cover the other two bugs, and the file itself.
