# Two jobs that made one file with O_TRUNC left a mix of both

**How it showed.** In the outside check, two mounts opened a new name with `O_CREAT|O_TRUNC`, wrote 5,001 and 159 bytes, and closed without an error. The file was whole, had 5,001 bytes, and began with the other's 159.
With three, the winner stayed unfinished for good. A loser's output was in the trash only as an unfinished item.

**Causes.** Writers that truncate one empty file are *rivals* until their first edits, and a rival whose first edits meet another's bytes replaces the file.
1. The mount spells its truncation out as an edit. That counted as its first, so the last to open was never a rival. A repeat of that save also lost the fingerprint that the test of a collision needs.
2. The winner's start, and the loser's file, still had the other rivals' names, which then stood for dead writers.

**Fix.** A rewrite's truncation to 0 is no edit. Rivals come to rest before one of them replaces the file, and are dropped from the start of a save whose file has been replaced (`namespace/save.go`).

**Wrong guess.** The first mix came while connections were breaking, so the repeat was blamed. It also happened with no fault: whenever the longer file came second, the mix looked like a win.

**What is left.** A token that may write but not read is given no fingerprints, so its rivals overwrite each other in place, as on a local disk, and the former bytes go to the trash.
If the ranks of one job each open with `O_TRUNC`, and the file is replaced by force before one of them has saved, another's part is not called unfinished on that one's account.

**Test.** `mount.TestOfJobsThatTruncateOneEmptyFileEachLeavesItsOutputWhole`, and the load `publish`.
