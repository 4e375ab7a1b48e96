# Expiry took an idle file that was open for writing

**Found by** an independent reading of the promises. `expire set --help` said that such a file stays, and the guide that it does not.

**How it showed.** A program opened a file with `O_RDWR` on a mount, and wrote nothing for the rule's time. Its later writes went to the trash, and `close` gave `ESTALE`.

**Cause.** An entry names its writer only from the first write, and a log's no longer once some descriptor has been closed. Only the mount knew that the file was open.

**Fix.** Before its first removal, a pass puts a question to all mounts, with a hash of the rule's path and its cutoff. Each stamps such files with a new version, which changes no time.
The committer then refuses their removal, as after any change.

| rejected | why |
|---|---|
| Name the writer at the open. | SQLite and HDF5 open with `O_RDWR` to read. Their files would be unfinished meanwhile, and for good after a crash. |
| Have the mount take a lock. | A lost lock sets aside all that the mount has not saved. |
| Have mounts look for rules by themselves. | Thousands would poll, also in a tree that has no rule, and each would learn of a new one late. |

**Test.** `mount.TestAFileThatIsOpenForWritingDoesNotExpire`.

**Cost.** For a pass that has something to take: one poll of each mount, and a `stat` of each old file that it has open for writing. A dead mount delays the pass by 4 s.
A stamp counts as a change for guards and tasks, once in the rule's time.

**Left.** A file that is opened between the question and its removal goes, as under `rm`. An idle `Writer` of the SDK cannot be asked: its next save fails, unless it has a `Mark`.
