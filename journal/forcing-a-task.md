# Forcing a task

## The problem

`coppice run --publish --force` pretended that the task had begun at the newest version. That took a few lines, and no conflict could remain.
But overlayfs copies whole entries, and leaves a stub for a file that only moves. Read against another version, the copies undid others' changes, and the stubs stood for other files.
An independent test found [three](bugs/forced-publish-gives-a-moved-file-other-bytes.md) [such](bugs/forced-publish-opens-a-private-directory.md) [bugs](bugs/refused-force-disarms-the-next-publish.md).

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| Where are conflicts settled? | In a pass of its own, which restates the task's changes as changes of the newest version. The usual comparison and guards follow. | A forced branch in each check: all three ways to publish would need them. |
| A moved file has been replaced. | It is cloned from the task's version. | Refusing: the advice after a conflict would then often fail. |
| A moved directory has been replaced. | It is made anew, with a clone of each entry that the task left alone. | One clone that is then edited: moves out of it and into it would need a second order of operations. |
| Both have made a directory, for different users. | They are joined, it stays as it is, and the task's entries lose the rights that its own directory withheld. | Giving it the task's mode, which opens the other's files. Sending it to the trash, perhaps with a thousand other tasks' outputs. |
| The task's version has expired. | The entries that the layer covers are kept with the work. Without those, an entry counts as seen only if its stamps are no newer than that version. | A pin for as long as work is kept: forgotten work would hold storage for good. |

Only the chosen design was built.

## What is left

A killed task has kept no entries. If its version has expired and a directory has changed since, nobody can tell whose change a differing mode is.
The directory then keeps the mode that it has, and a warning names it.
