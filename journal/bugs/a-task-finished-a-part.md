# A task made a dead writer's part pass for a whole file

**How it showed.** `coppice run /w -- touch part.bam` published the unfinished file as a whole one. So did an append, `cp -a`, and without root `mv` and `chmod`. That broke P37.

**Cause.** Overlayfs copies a file to the local disk before a program may change it, and every such copy was published as new content.

**Fix.** The task's pinned mount shows an extended attribute on each unfinished file, which the copy takes along through any renames. A file that `O_TRUNC` has emptied
has that too, and is new. So the mount also notes the files that overlayfs has opened and no program has closed: the kernel sends no FLUSH after its own copy.
Such a file is published with a dead writer. If the task was killed or had failed, the notes may be incomplete, so a rewritten part then stays unfinished too.

Rejected by argument: refusing to open unfinished files, since tasks read logs and journals; and comparing bytes, since a job that is run again writes the same first bytes.
The first try counted every open, and failed: FUSE itself opens a file twice to ask for its flags, also before a truncation.

**Test.** `workspace.TestAPartOfAFileDoesNotPassForTheWholeAfterATask`. It has been run on one kernel only.

**Left.** A plain `cp` in a task is a `read` and a `write`, and so makes a whole file, as `dd` does on a mount.
