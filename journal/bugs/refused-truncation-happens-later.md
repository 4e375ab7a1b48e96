# A truncation that had been refused happened later

**Found by** an independent test of mounts under faults.

**How it showed.** An open with `O_TRUNC` gave `EHOSTDOWN`, and the file was emptied after the outage. Another descriptor on that mount could write it.

**Cause.** The truncation stayed in the handle that both shared, and the timer saved it. So did a refused `ftruncate`.

**Fix.** One that had no answer gives `ETIMEDOUT`. One that is refused is taken back. If it has cut into other unsaved changes it cannot be, and gives `ETIMEDOUT` too. Saving those first was dropped, since a file must be able to shrink when its save is over a quota.

**Test.** `TestATruncationThatIsRefusedNeverHappens`.

**Cost.** None.
