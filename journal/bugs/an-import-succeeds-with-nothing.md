# An import exited 0 and had imported nothing

**How it showed.** Two imports of different sources started into one new directory. One said "imported 0 files", and succeeded.

**Cause.** Each import took the other's rows for stale ones, and deleted or overwrote them. The loser found its rows gone, and concluded that another
call had finished its work.

**Fix.** While a directory stays where it is, only an import of the same source changes its rows. Another is refused, and told which import is
unfinished. Every row is written on the condition that it is as it was seen.

**Test.** `ingest.TestAnImportThatSucceedsBesideAnotherHasTakenItsObjects`.

**Cost.** A directory into which an import was begun and abandoned must be removed before another source can go there, even if it is still empty.
