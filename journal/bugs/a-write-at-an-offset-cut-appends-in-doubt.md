# A write at an offset cut off appends that had been saved in doubt

**How it showed.** In review. An empty file was opened with `O_TRUNC`, and appended to through a second descriptor. An `fsync` timed out, but was applied, and the next one failed too.
A write at an offset then emptied the file first, and the close succeeded. The appends were only in the trash.

**Cause.** The first such write since `O_TRUNC` starts the file over, and `startOver` took a Writer with nothing to save for one that nothing had been written to. But the second save had learned the outcome of the first.

**Fix.** It also asks the Writer whether a save in doubt has been applied.

**Test.** `TestAWriteAtAnOffsetKeepsWhatWasAppendedInDoubtToAFileThatWasFoundEmpty`.

**Cost.** None is known.
