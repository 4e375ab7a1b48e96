# A listing that is not read keeps its tail alive

**How it showed.** A read-only token began a listing of a quiet directory now and then, beside heavy writes elsewhere, and read none. 60 of them kept 2 GB. A diff did the same.

**Cause.** A call kept its whole version, and with it every commit and changed node since that version's checkpoint, long after the server had let those go.

**Fix.** A listing keeps only its directory and the catalog, and a diff only its two directories. Before it may have to wait for its caller, a call is charged for
the changed nodes among those, and their files' extents (`commitlog/part.go`).
Without the extents, three listings of files that had been appended to held 24 MiB and were charged for 4. A listing of the trash is charged for the whole tail.

At first a replayed entry pointed into the bytes of its commit, and a call was charged for the commits that attached or last changed its entries. That missed the commit that first made
a name, and every patch but the last: a directory that kept 4.5 MB weighed 6 KB. Now all strings are copied as a commit is decoded, and its bytes are let go.
Four more things kept what was not counted, on the committer too: a name kept its whole path, the rest of an inline extent kept what was cut off it, a node of extents kept
the neighbours that were made with it, and a B+tree node kept the half that was split off. The second is now counted, and the others let go.

**Tests.** `kept_tails_test.go` and `charged_tails_test.go` in `engine/access`, and `part_test.go` and `part_heap_test.go` in `engine/commitlog`.

**Cost.** A charge counts for at most an eighth of `--token-memory`, so that any one call fits, and is refused beyond three quarters. So a token can have five calls of several pages under way
on one server that each keep 64 MiB or more, and those may hold more than they are charged for. Further diffs are refused as overloaded, which the SDK retries, and further listings [go a page at a time](open-listings-kept-the-next-one-out.md).
Calls that keep the same changes each pay for them. Weighing visits at most some 300,000 entries. A follower allocates once more for each string of a commit, and every server once more for each new name.

**What was weighed.** A limit on the time of one send is got round by reading slowly. A charge for the whole tail would let a few long listings under load stop all the token's others.
The weight is still an estimate: a changed node can point into the block that it was copied from, and then keeps that one block whole.
