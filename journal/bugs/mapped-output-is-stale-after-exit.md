# What a mapping wrote was stale after its program's exit

**Found by** an independent test of mounts under faults.

**How it showed.** A job closed its descriptor, filled the mapping and exited. Another mount then read zeros, and `coppice cat` the former file as whole.

**Cause.** The save comes with the RELEASE, for which nobody waits. An edited file had no writer's name by then, so no server asked, and mounts never asked.

**Fix.** The writer is made live before a write-back is answered. An open of a file that another mount is writing has that mount asked. Asking at the lookup instead would stall `ls -l` behind a dead mount.

**Test.** `TestOthersSeeWhatAMappingWroteOnceItHasEnded`.

**Cost.** A commit before the first write-back of an existing file, and a question at such opens. A kernel whose `munmap` does not wait for the answers to its write-backs still leaves a gap of one commit for an existing file.
