# A restore put half a file in place of the whole

**How it showed.** A version that was named while a job wrote was restored, and a mount read the part with no error.

**Cause.** `version create`, `restore` and `cp` did not look for unfinished files.

**Fix.** They follow the directories' counts of open files. The last two refuse without `--unfinished`.

**Test.** `TestNoPartOfAFileIsClonedInSilence`.
