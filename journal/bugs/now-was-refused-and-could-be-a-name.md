# `@now` was refused by some flags, and could be a name

**Found by** an independent test of 2802e2b1, of collection.

**How it showed.** `version create --at @now NAME` and `--from @now` said that no version had that name. `version create @now` was accepted, and so changed what the word meant for everybody.

**Cause.** Only the flags that read a version knew the word, and the check of names did not.

**Fix.** Every flag takes it but a guard's. No new version may have that name.

**Test.** `habits.txt` in `internal/cli/testdata`.

**Cost.** A version that has the name already keeps it until it is released.
