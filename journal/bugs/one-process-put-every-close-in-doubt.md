# One process with very many descriptors put every close on its machine in doubt

**How it showed.** In the outside check, on a machine with a load average of over 100. For some seconds every last close on six clusters' mounts took 2 s, and left the finish to the release.
So whole files showed as unfinished for a moment (P38), and a `trash restore` just then brought back the unfinished copy of a removed one, with all its bytes (P25). No byte was lost.
The project's own tests were running beside it. The process that was to blame then was not identified. Three minutes later, an unrelated process with 20,000 descriptors had the same effect.

**Cause.** The search of `/proc` for other holders counts as stuck if it takes no step for a second, and it took [one for each process](a-busy-machine-left-a-closed-file-unfinished.md).

**Fix.** It takes one for each descriptor too. So does the look at a process that removes a file.

**Test.** `mount.TestASearchTakesAStepForEachDescriptor`.

**Cost.** A last close waits for as long as it takes to look twice at such a process, if that was born after the file was opened.

**What is left.** A look that really waits for a second, as for a process that is stuck in `exec`, still leaves [a close in doubt](a-unix-socket-leaves-a-closed-file-unfinished.md).
