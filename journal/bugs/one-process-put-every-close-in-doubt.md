# One process with very many descriptors put every close on its machine in doubt

**How it showed.** In the outside check, on a machine with a load average of over 100. For some seconds the last closes on the mounts of six clusters took up to 2 s, and many left the finish to the release.
So whole files showed as unfinished for a moment (P38), and a `trash restore` just then brought back the unfinished copy of a removed one, with all its bytes (P25). No byte was lost.
The project's own tests were running beside it. The process that was to blame then was not identified. Three minutes later, an unrelated process with 20,000 descriptors had the same effect.

**Cause.** The search of `/proc` for other holders counts as stuck if it takes no step for a second, and it took [one for each process](a-busy-machine-left-a-closed-file-unfinished.md).

**Fix.** It takes one for each descriptor too. So does the look at a process that removes a file.

**Test.** `mount.TestASearchTakesAStepForEachDescriptor`.
The case itself was not run again with the fix, since such a process disturbs every mount on the machine. No test covers the steps of the look at a remover.

**Cost.** A last close waits for as long as it takes to look at such a process, up to six times. That is one born after the open, or any if an opener has a Unix socket.
An unlink or a rename waits for the whole look at its caller, and gives up a stuck one after 2 s, not 1 s.

**What is left.** The fix is partial. Listing a process's descriptors, reading its mappings, and looking for a writer's `io_uring` are still one step each. By extrapolation from 200 descriptors, a bystander
now needs four times as many to cause the doubt, and a writer with 20,000 can still cause it for its own closes. Steps within those have not been tried.
That, or a look that really waits for a second, leaves [a close in doubt](a-unix-socket-leaves-a-closed-file-unfinished.md), which is open.
