# A rank was dropped, and no call failed

**Found by** an independent review of the exhaustive test's oracle.

**How it showed.** One rank overwrote a byte of another's half. The tree had only the first half, as a whole file, and both closes succeeded.

**Cause.** Only a winner looked for holes, and only within its own size.

**Fix.** A loser's close fails if its output has a gap where it has seen the winner's bytes. If all others had closed, the winner's fails unless it has covered their bytes, and its file stays unfinished.

**Left.** While the loser is open, the winner cannot be failed: two jobs of which one writes its header last make the same calls.
If the winner covers all of a closed loser's bytes, its file is whole and nobody is told (`TestStoryOfRivalsThatPart`).

**Cost.** A job's close also fails if its closed rival's output was longer and sparse, and lay around the job's first bytes.

**Tests.** The ranks that are told, in `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.
