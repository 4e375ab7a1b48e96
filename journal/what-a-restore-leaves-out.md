# How a restore learns what it has left out

**The problem.** A delete file by file leaves an item for each file, and items expire, are discarded and are restored one by one.
A restore saw only what was left. It brought back 23 of 40 files with exit 0, and three routes each reported a different part of what they knew.

**The rule.** `Restored.Omissions` has a sentence for all that has not come back, or may not have. The command line, Python and the console only pass it on.

## Expiry

| option | outcome |
|---|---|
| Compare the removal's start with the trash's floor. | The first guess, dropped on reading the code. The floor has the time of the oldest item that is *left*. On a quiet tree that is the removal itself, so a restore after one second would warn. |
| Compare it with now, less the trash's lifetime. | Wrong just when it matters: an operator who sees items expire lengthens the trash, and then restores. |
| Let the floor keep the time of the expiry. | An empty trash takes the floor of its next item, and old logs must replay as they did. |
| **Note each expiry's time in a setting.** | Chosen. The bound is the later of that and the second option, which covers earlier releases, and never after the floor. |

That bound is for the whole tree, so it only shows that something *may* be missing. It gives a warning, as older items do, and only
within the last minute of a removal's time in the trash, or for a `--since` that reaches back so far.

With `--from` the history gives an exact answer, so there it is an error. Each event says whether it took files to the trash, and as which item.
An item that is neither listed nor restored, and whose path the version has, is named. That covers discards too.
A comparison of the version with the tree afterwards was not built: it cannot tell a lost file from one that was moved away.

## A discard in the console

It could have discarded the whole removal. But a removal is a guess from pauses, and a discard cannot be undone. So it takes the row, and lists the rest.
