# A listing that is not read keeps its tail alive

**How it showed.** A read-only token began a listing of a quiet directory now and then, beside heavy writes elsewhere, and read none. 60 of them kept 2 GB. A diff did the same.

**Cause.** A call kept its whole version, and with it every commit and changed node since that version's checkpoint, long after the server had let those go.

**Fix.** A listing keeps only its directory and the catalog, and a diff only its two directories. Before it may have to wait for its caller, a call is charged for
the changed nodes among those, their files' extents, and the commits that put their entries there or last changed them (`commitlog/part.go`).
Without the extents, three listings of files that had been appended to held 24 MiB and were charged for 4. A listing of the trash is charged for the whole tail.
Rows of the catalog are copied out of their commits, but for the entry that a restore or an import leaves in one.

**Tests.** `kept_tails_test.go` and `charged_tails_test.go` in `engine/access`, and `part_test.go` in `engine/commitlog`.

**Cost.** A charge counts for at most an eighth of `--token-memory`, so that any one call fits, and is refused beyond three quarters. So a token can have five calls of several pages under way
on one server that each keep 64 MiB or more, and those may hold more than they are charged for. Further diffs are refused as overloaded, which the SDK retries, and further listings [go a page at a time](open-listings-kept-the-next-one-out.md).
Calls that keep the same changes each pay for them. Weighing visits at most some 300,000 entries. A follower makes two more copies for each row that it replays.

**Left open.** On a server that replays, a name or a file's bytes can point into a third commit: the one that first made a name that was then replaced, or an earlier patch.
That is kept without a charge: `TestAPartWeighsTheCommitThatAReplacedFilesNameCameFrom`. Copying all names and bytes out of each commit would end it, but would double what a follower's tail takes for small files.

**What was weighed.** A limit on the time of one send is got round by reading slowly. A charge for the whole tail would let a few long listings under load stop all the token's others.
