# An emptying displaced a writer that had closed

**Symptom.** One mount closed a file. A millisecond later another emptied it through a descriptor that was already open, and then left a hole. Its `close` gave `EIO`, and the file stayed unfinished.
The twins found it with seed 3003, in some runs only. The shortest story is `a1 open; b1 open at1 sync; a1 exit; b1 empty at2 close`.

**Cause.** A `close` returns before its finish commits, so the committer took the first writer for live. An `open` asks the holder, but a truncation did not.

**Fix.** Before a save empties a file that another is writing, the committer asks that one's mount, as it does before a copy. Any other emptying pays one lookup in memory.
A dead mount holds such an emptying up for the 4 s after its last sign of life. The oracle of the short stories had allowed the failure, and does so only beside an outage.
