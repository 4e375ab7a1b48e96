# Rebuilding the root from the bucket

If the register is lost, `coppice recover` must find the newest commit in the bucket. It takes the highest epoch, and in that
the end of the longest chain of commits with none missing. Three things about it were not obvious.

**Unbroken back to where?** Not to the epoch's first commit: the collector deletes old ones. A commit is a
candidate if it is linked by hash back to the fold that it names, which is all that a server needs to start.

**A gap is normal, up to a point.** Commits are stored side by side, so a crash can leave later ones without an
earlier. None of those was acknowledged. But a committer runs at most `commit.MaxUnpublished` commits ahead of
the root, and an epoch starts from a published root, so the commits beyond a gap can prove that the gap is a
loss. Then `recover` stops, unless told `--accept-loss`. A commit lost among the last 97 looks like a crash,
and nothing in the bucket can say otherwise; the count of commits left out is always printed.

**Collection must be off before a server starts.** The switch is a row of the books, so `recover` stores one commit of
its own, in a much higher epoch, and founds the register on that. A flag in the root was the other way, at
the price of a second switch for the collector to obey. The commit has a trap: if the founding fails, say because
the members were not blank, it stays in the bucket as the highest epoch, and a real recovery months later would
go back to it. So such a commit is never taken as the head (`TestARecoveryThatCameToNothingMisleadsNoLaterOne`).

**Measured** at 26ade13, with real processes on the hostile store. Under `bench lab` at 5,000/s, with collection running
and four more writers noting each acknowledgement, all three servers were killed and their disks deleted.
`recover` took 130 s: two waits of a minute, since the first listing lagged. All 2,844 noted writes were
there, `fsck` found no damage in 1.1 million files, and `gc` refused to run.

This entry describes the first design, which trusted the listing and the operator. [stop-marker.md](stop-marker.md) says what changed.
