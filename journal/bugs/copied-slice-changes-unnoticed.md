# A slice that changed while it was copied went unnoticed (partly fixed)

**Found by** a review of [halting](../halting.md).

**How it shows.** A test flipped one bit of a copied page between two nodes, as bad memory could. The new replica stored the record "click" as "blick", and served that.

**Cause.** Both disks and each frame between them have checksums, but none covered a page while it waited in a node's memory or passed through a relay. The digests of replicas do not cover slices.

**Fix, in part.** From format 21, the source takes a checksum of a page as its read ends. The copying replica checks that just before the import, and asks another peer if it differs. Repairs use the same pages.

**What remains.** A slice is still unguarded between the source's check of its disk and that checksum, and between the import and the write. Only a checksum that is stored with each slice would close that.
It was not built, since it would add four bytes to an entry of the index that now takes six to ten. A halted replica also still cannot join a skip once it has copied slices past the entry.

**Tests.** `a_page_that_changes_on_its_way_is_copied_from_another_peer`, in `crates/server/tests/cluster/wrong_state.rs`, fails without the fix. The test after it is expected to fail, for a slice that changes later.

**Cost.** One pass of CRC-32C over each copied page on both nodes' log threads, and up to six bytes in each page. That was not measured.

**What a stored checksum would leave.** In one run a producer sends "click", and a bit flips just before the first checksum is taken. In the other it sends "blick". Every node then has the same bytes and the same checksums.
A flip just after the last check is as invisible. So a checksum with each slice would close the gap in a copy, and not the gaps at both ends. It has not been tried.
