# A mount finished the part that it joined

**How it showed.** A mount's first commit of a new file timed out but was applied, and its mark was lost or never had a claim. Another writer's part replaced the file.
The close joined that part, as for any new file whose name is taken, and made it whole. So did an appender whose file had been replaced, if its lease had ended and it did not know yet.

**Cause.** The mount guards the file that it joins, and a mark believes a guard. The mount gave up its old place only for a file that it knew it had made, and only if it knew the mark to be lost.

**Fix.** Before it joins a file, the mount tells the mark in which version that got its name (`Mark.Redirect`). If the mark was last set before then, it takes no dead writer's place there:
not now, not if it turns out to be lost later, and not in a resave.

**Tests.** Those of `successor_part_test.go` in `internal/frontend/mount`, and `TestResaveTakesNoPlaceInAPartToWhichALiveMarkWasRedirected`.

**Cost.** If such a new file was moved away and back before its close, and its mark was lost, the mount could not tell it from another's, and it stayed unfinished.
The mount now [follows it through the history](a-save-in-doubt-is-not-followed-through-a-move.md): `TestACloseFinishesWhatTheTimersCommitInDoubtMadeThoughThatIsMovedAwayAndBack`.

**Open.** It still stays unfinished if the version of that first commit has left the history before the mount is back in touch. No claim and no event then leads to the file,
and its entry is like that of an empty file which another writer has put there before dying. To finish that one would be the bug above.
`TestANewFileFinishesWhatItsCommitInDoubtMadeThoughThatIsMovedAwayAndBack` shows it, and is marked as expected to fail.
