# A relative path acted on another directory than the working one

**Found by** an independent test of tasks and the command line.

**How it showed.** A shell stood in a run that another client had moved away and made again. `coppice rm -r tmp` removed the new run's `tmp`.

**Cause.** The path was joined to the kernel's name for the working directory, which a move made elsewhere leaves as it was.

**Fix.** The command asks the mount where `.`, or `..`, is in the tree. If that has been removed, it refuses.

**Test.** `routestest.TestCommandsTakePathsInAMount`.

**Cost.** One more lookup for each relative path.
