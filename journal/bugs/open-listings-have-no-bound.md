# Half-read listings took megabytes each

**Found by** an independent review of bounds.

**How it showed.** 150 open listings of a huge directory grew a mount by over 512 MiB.

**Cause.** Each had a stream, with its pages read ahead and a window of 4 MiB.

**Fix.** A listing asks for batches, of 8,192 entries at most. They shrink to 64 as more listings are under way.

**Test.** `TestListingsThatAreHalfReadKeepNoStreamsOpen`.

**Cost.** A round trip for each batch, with nothing read ahead.
