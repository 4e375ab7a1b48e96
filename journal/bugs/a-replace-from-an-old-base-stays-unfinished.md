# A save with `Replace` from an old base stays unfinished

**Mended after a resume, after a lost mark that stayed at its path, and after a move under a live mark that was last set at the base's path. The rest is open.**

**How it showed.** A Writer of the SDK has its file marked, and saves with `Replace` and `Tx.Finish`. The whole file stayed unfinished if it had been moved since the Writer's base,
if the base was from before a `Mark` with `Resume`, or if the mark had been lost and set again since. `Tx.Finish` with `resume` makes it whole.

**Cause.** The save copies the base, with that version's count of writers. A count names nobody, so the committer can tell that it includes the sender's mark
only if the file has stayed at its path, under that very mark. And it cannot tell that the dead writers of the base are those whose work was resumed.

**Fix.** The client clears the copy's count if it knows who is in it. Either the base has one writer, and the mark had been set on that very file under the lease that fences the save,
or all its writers were dead when it was opened, and the mark has resumed that file since. That rests on [a mark's version being exact](a-mark-that-changed-nothing-shared-its-version.md).
A mark that has been set at one path alone is in the base's count even if it was lost, unless [the entry's stamp](a-lost-mark-finishes-for-one-who-resumed-it.md) says that another has resumed the file.

**What failed.** Trusting the first place at which a mark was set, wherever it was set later. The mark may have gone to another file, and a dead writer taken its place: a part then passed for the whole.
Trusting a mark that had been lost, before entries had that stamp. Another may have resumed the file meanwhile, and is then the base's one writer: `TestAnEditOfThePartOfOneWhoResumedALostMarkIsNotMadeWhole`.

**What is open.** A lost mark does not follow its file through a move.
If the base is at another path than the one where the mark was last set, the client cannot tell a move from another file. If the file has moved since the base too, the committer cannot either.
An exact answer needs entries that name their writers, which is a change of format.

**Tests.** Those of `replace_from_old_base_test.go` in `client/clustertest`. `TestAnEditThatReplacesItsOwnMarkedFileIsWholeAfterTwoMoves` is marked as expected to fail.

**Cost.** One more operation in such a save, and one more `Stat` after a resume.
