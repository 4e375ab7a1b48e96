# A task whose mark was pushed out was published twice

**Found by** reading the code.

**How it showed.** A task was killed as its commit landed. Then 4,096 others ran in its directory at once. `--publish` applied it again.

**Cause.** A full entry forgets its oldest mark, and only a late commit was refused for that. The question whether one had landed was answered with no.

**Fix.** The question has the task's version, and is refused if a mark has been forgotten since. `--publish` then exits 8, until it is given `--force`.

**Test.** `workspace.TestWorkWhoseMarkIsForgottenIsNotPublishedTwice`.

**Cost.** A task in doubt that has not landed needs `--force` too, if another's mark was forgotten and the collector has abandoned it.
