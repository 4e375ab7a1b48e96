# An open file could not be read once the history had passed

**How it showed.** A scratch file that had been saved before it was unlinked, and a file that was opened while it was being written, gave `ESTALE`
after a day.

**Cause.** Neither pinned the version that it read from.

**Fix.** A Writer pins its base when it is detached, or when the mount finds its file gone. A reader opens the stored file, which pins it, whenever it
catches up.

**Test.** `mount.TestAnOpenFilePinsTheVersionThatItReads`.

**Cost.** A pin for each such file that stays open for more than 3 s.
