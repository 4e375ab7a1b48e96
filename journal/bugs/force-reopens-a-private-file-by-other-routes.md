# `--force` opened a file that another had made private

**Found by** an independent test of the clients.

**How it showed.** A task's work was kept, and somebody gave an input the mode 0600. `--force` brought its bytes back as 0644 if either side had also moved or replaced it.

**Cause.** The entry was looked for only at its old path, and a copy's source only in a user's task, and only if its own name was covered.

**Fix.** One step finds each entry that the task's nodes stem from: by id, by its old path, by its name in its old directory, or in the trash. The directories above its new place count too. The rights that it has lost are taken from those nodes, and from clones within a directory that is made again.

**Test.** `workspace.TestForceOpensNothingThatAnotherHasMadePrivate`.

**Cost.** Force lists the directories that the task has removed, and asks once for each entry that has left its path.
In root's task nothing names the source of a file that was both edited and moved, so it loses what any vanished file has lost.
