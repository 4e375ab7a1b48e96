# `dd` and `rsync` made a whole file of a part

**Found by** an independent review of the promises.

**How it showed.** A dead writer's file was copied within a mount by `read` and `write`. The copy passed for whole.

**Cause.** Only `copy_file_range` tells a mount of a copy.

**Not mended.** In 423542a7 the mount remembered dead writers' files that were read to their end. A file that the same session closed with the same bytes got a dead writer.
That caught `dd` and `rsync`, and was taken out again. An independent test showed within minutes that equal bytes are no proof of a copy:
a rerun after a `tail` of the part passes through just those bytes, any new table has the header that a dead job left, and `rsync -I` of the good original writes them too.
Each then stayed unfinished for good. To decide at the release would mend only the first.
To taint all that a reader writes was not built: a job that resumes from a part would never make a whole file.

**No rule can mend it.** Take two programs. One is `dd`. The other reads the part, finds its trailer in order, and writes a result that happens to be those bytes, as a validator or a rerun does.
They make the same calls with the same bytes, so any rule treats them alike. The second has closed a file that no writer died in, which P38 says is whole. So the first one's is.
That leaves the read. To refuse it breaks "mounts can read it", and with that `tail` of a crashed job's log and every job that resumes. The manual of 2b84dc28 promises both, and says that such a copy is whole.
An attribute on the part would reach only `rsync -X` and `cp -a`, and never `dd`.

**It is [a limit](../../docs/guide/rules.md#a-file-is-unfinished-until-its-last-close).** "Use `cp`" was its remedy, but `cp` 8.32 reads and writes too.

**Test.** `mount.TestACopyByReadsAndWritesIsItsMakersOwnFile`.
