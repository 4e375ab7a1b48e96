# A prune that failed had deleted the only good backup

**How it showed.** The newest backup's list was damaged. The prune deleted the older manifests, and then failed on that list.

**Cause.** It deleted first and read afterwards, and never looked for the objects that it kept.

**Fix.** It first reads every kept list, and finds each object at its size, in the listing or else by name.

**Test.** `backup.TestAPruneThatCannotReadWhatItKeepsDeletesNothing` and `backup.TestAPruneDeletesNothingIfWhatItKeepsLacksAnObject`.

**Cost.** A prune reads the lists and lists the place twice.

**Limits.** It does not read the objects, so it does not see a flipped bit.
