# `trash restore` brought back an older directory in place of the files that had followed it

**How it showed.** A run was removed with `rm -r`, made again, and deleted through S3. `trash restore --since 2h` brought back the first run's files, and left the second's in the trash, since their places were taken.
So did a restore without `--since`, if both removals fell within a minute. And where a directory's own place was taken, the drafts that had been removed from it came back without it.
The exit code was 4, but the tree then had old files under the names of the results.

**Cause.** Directories come back first. Only a newer item of the very same path held one back, and S3 leaves none for a directory that its keys implied.

**Fix.** A directory with files stays in the trash if a newer item from beneath it is to come back. What was removed from a directory before it went whole stays if it stays. Each is named, and the exit code is 4.
At first the newer item had to be one that comes back. But it may have to stay itself, as when its own directory was made and removed once more, and the older file then took its name. So any newer item counts.

**Test.** `TestARestoreByPathNeverBringsBackAnOlderFile`, in `client/clustertest`, `cli/testdata/restore_across_an_item.txt` and `restore_names_what_stays.txt`.

**Cost.** The older directory stays even if none of its names was used again. Restore it by its id.
