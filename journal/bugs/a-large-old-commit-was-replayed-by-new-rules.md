# A large commit of an old format was replayed by the rules of format 6

**How it showed.** With `OldFormat` set, an update had a change time if it was applied beside others, and none if it was applied alone.
So a replayed version could differ from the old checkpoint that follows it. The same switch governs generations, and the owners of the parents that `mkdir -p` makes.

**Cause.** The Editors that `Spread` hands out did not inherit `OldFormat`. A small commit is not spread, so it came out right.

**Fix.** They inherit it.

**Test.** `namespace.TestSpreadingIsDoingInOrder`, whose last seeds set it.
