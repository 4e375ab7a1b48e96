# What an audit says of erasure

**The problem.** `gc --audit` is the last step of an erasure. An independent test found six ways in which bytes stayed while it exited with 0.
Two are no mistakes of the collector: a pin keeps a whole version, and a live write lease keeps its chunks.

| option | why not |
|---|---|
| Let a pin keep only its path. | It mends one keeper of five, and tasks and `mount --at` do need whole versions. |
| Record what each discard took, and trace whether that is still reached. | A tiny file has no identity but its bytes, and the record would itself have to be erased. |
| Fail for every hold that is older than the history, once anything was ever discarded. | In a lab some job is always that old, so it would never succeed. |
| Have the committer record the version of the last discard. | It adds a row to each discard, and old trees lack it. |
| Only warn. | A script goes by the exit code. |

**Chosen.** Each checkpoint already counts the discards. A collection finds the first checkpoint with the horizon's count, and hands it on in its `Schedule` row.
Every pin that needs an older checkpoint, and every older write lease that was live at the horizon, is named, and so are packs that could not be rewritten. Later ones never count, so it succeeds once those have gone.

A discard that is still within the history fails it too. The message gives the horizon's time, so if nothing else is named, all that was discarded before then is erased.

Names do not count, but for one that has yet to be written out. A lab keeps them for good, so every audit would fail. Releasing them is the first of the steps.

**The price.** An audit fails for holders that may not have the file. That happens only after a discard, and until they end.
None of the rejected options was built or timed.
