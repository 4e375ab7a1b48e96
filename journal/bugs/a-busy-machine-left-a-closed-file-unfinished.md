# On a busy machine, a last close left its file unfinished

**How it showed.** With 890 processes and a load average of 130, a job's last close succeeded after 1.1 s. Writes then stalled, and ten seconds later a version still had the whole output as unfinished.

**Cause.** One second bounded the whole search of `/proc` for other holders. After that the close was in doubt, and left the finish to the release.
That close was not traced. On the same machine, 756 later searches took 115 ms at the median and 736 ms at most, and none met another cause of doubt.

**Fix.** The bound is there for a look that waits on a lock, so it now holds for each process, as the documents said. A search that makes progress is waited for.

**Test.** `TestASearchThatIsSlowLeavesNoDoubtUnlessItIsStuck`, on simulated time. It fails if steps are ignored.
`TestASearchTakesAStepForEachProcess` fails if the search takes none.

**Cost.** A close takes as long as its search. One whose search is stuck gives up after up to 2 s, not 1 s.
