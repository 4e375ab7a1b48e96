# A user's task lost what it wrote after moving a directory

**Found by** an independent test of the clients.

**How it showed.** In a user namespace, `exec >work/log; mv work done; echo result` exited 0, and the log lacked its end.

**Cause.** Overlayfs cannot rename an input directory there, so `mv` copies and removes it. The descriptor then writes a file that has no name.

**Fix.** When such a directory is listed, as `mv` must do, the supervisor takes hold of the files that are open in it. If one was written after it was copied and its directory has gone, the task fails. The copy is unfinished, and the work has all the bytes.

**What lost.** The regular looks miss a short script. The first try kept only the first directory that was listed, and knew it by an attribute that its copy has too. To put the bytes into the copy would spoil one that `cp -a` had made, or that was changed since.

**Test.** `workspace.TestAUsersMoveOfADirectoryLosesNoWrites`.

**Cost.** Such a job fails, though it works as root. So does one that copies such a directory with its attributes, writes on, and removes it.
Listings wait for [a look at the processes](a-busy-users-task-missed-its-mv.md). A move can be missed beyond 256 open files.
