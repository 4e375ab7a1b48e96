# `trash restore` brought back an old file in place of the one that was lost

**How it showed.** `/runs/42/results` had been replaced once, and `/runs` was then removed whole. `trash restore /runs/42/results` exited with 0 and brought back the earlier file.
`trash restore /runs/42` exited with 0 and brought back one scratch file. Both made the parents, so the restore of `/runs` was then refused.
Of a file with no earlier item, and of files that had only been replaced, the command said "nothing from there is in the trash".

**Cause.** It looked only at items at or beneath the path. A directory that goes whole is one item, above that.

**Fix.** If a directory above the path went to the trash later, the command restores nothing, exits with 3, and names that item. It goes on if the history shows that the directory had no file at the path.
Where there are only replaced items, it names one of those.

**Test.** `cli/testdata/restore_beneath_an_item.txt`.

**Cost.** Unless the parent has been in place since the removal, and always with `--since`, the command lists the later part of the trash. Once the history has expired, it refuses even if the directory did not hold the path:
restore by id, or restore the directory elsewhere first.
