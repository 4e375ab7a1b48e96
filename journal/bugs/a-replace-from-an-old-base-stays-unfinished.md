# A save with `Replace` from an old base stays unfinished

**Open.**

**How it showed.** A Writer of the SDK has its file marked, and saves with `Replace` and `Tx.Finish`. The whole file stays unfinished if it has been moved since the Writer's base,
or if the base is from before a `Mark` with `Resume`. By the same rule it does if the mark has been lost and set again since. `Tx.Finish` with `resume` makes it whole.

**Cause.** The save copies the base, with that version's count of writers. A count names nobody, so the committer can tell that it includes the sender's mark
only if the file has stayed at its path, under that very mark. And it cannot tell that the dead writers of the base are those whose work was resumed.

**What was considered.** The client could vouch that the base counts its mark. But it cannot see whether another's part took the path in the very commit that set the mark, and a mistake makes a part whole.
An exact answer needs entries that name their writers, which is a change of format.

**Tests.** Those of `replace_from_old_base_test.go` in `client/clustertest`, which are marked as expected to fail.
