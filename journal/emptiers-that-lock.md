# Mixed jobs and missing ranks leave a file unfinished

## The problem

[The last to empty a file owns it](last-to-empty.md), but [a test of that rule](testing-the-last-to-empty.md) left three ways for a wrong file to pass for whole:
two jobs that empty it and then lock it, ranks of which the first survives, and a rank that empties it in a step of its own. A pid file's script, a duplicate job and a rank all make the same calls.
So the answer must suit all three: keep the bytes, and say so.

## Jobs that empty and then lock

| option | verdict |
|---|---|
| Mark the file if a writer that has emptied it starts at 0, and leaves older bytes after its end. | It would also mark the documented way for ranks, where one makes the file and the others open it, if they lock. And it misses a rival that takes no lock. |
| Empty the file again before the first write under the lock, always. | A rank that rewrites a header would send the others' closed work to the trash, in silence. |
| **Look only at a descriptor that a lock takes on to another's content. It empties the file again if its first write leaves nothing of that anyway. Otherwise its close marks the file if older bytes are left.** | Chosen. After the second emptying it is the other job that crosses, so both orders are caught. `echo $$ >&9` stays whole unless the old pid was longer. |

The lock of a range never empties the file: [that displaced other ranks](bugs/a-range-lock-emptied-the-other-ranks-parts.md).
A descriptor that reads first, or only adds to the end, knows of the other writer and is left alone.
The mark is made at any close, since Linux does not say which is the last. It is also made if the other job was still writing, which may go on after all has been overwritten.

## The first rank

| option | verdict |
|---|---|
| Mark the survivor if any displaced output is longer. | Every rerun that is shorter than the job it replaces would be unfinished. |
| Mark it for good if the displaced output has holes. | A duplicate that writes its header last, and gives up, would spoil a complete survivor. |
| Extend the survivor with a hole. | That changes its bytes. |
| **Record the size of a displaced output that has holes. The survivor is unfinished while it is shorter.** | Chosen. It is one more record beside that for holes, and a replay takes both from the log. |

A survivor that had closed becomes unfinished when the rank saves. A file that was put there in one piece is never marked.
A small file stores short holes as zeros. So a part [that begins with a zero](bugs/a-first-ranks-small-part-passed-for-whole.md) counts as having one. A part whose mount dies with nothing saved is not recognised.

A wrong guess: that a displaced save has all its writer's edits. The server takes out those that the home has, so every second save seemed to leave a gap. The short stories showed it at once.

## What it costs

More files are unfinished, and their `close` gives `EIO`:

- that of a rank which opens with `O_TRUNC`, locks, and writes below the end of what others have written;
- a rewrite that displaces a sparse writer, and is shorter;
- the next sparse output in a file that was emptied under a live writer, and closed with no bytes.

A descriptor's first write after such a lock makes one more read, and may make a commit.
