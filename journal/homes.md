# One home for content that has left the tree

## The problem

When an open file was removed or replaced, each writer rebuilt a copy of its own from the history, and `trash restore` guessed which copy to bring back.
With two writers no copy was right. [The exhaustive test](every-short-story.md) had seven open bugs of that cause. [docs/design/saves.md](../docs/design/saves.md#homes) describes the mend.

## Options

Only the last was built. The others were given up on a counter-example.

| option | why not |
|---|---|
| A removal writes a row for each open file that it takes. | A delete would no longer cost the same at any size, and a descriptor that has not saved yet has no record to find. |
| A restore gives the file its old id. | Guards, refs and the mounts all count on an id never coming back. An item does not know the ids beneath it. |
| A restore makes the records in its item live again. | A clone of an open file has the same records. Restored, it would take the writer from the real file. |
| A restore is refused while the file is open. | One daemon's log would keep a whole project in the trash. |
| No rows: each save searches the trash. | The newest item may be any distance away, and two servers could each extend the same one. |
| A client sends only its new edits. | It needs all of them if the home has been discarded, and a kept save cannot be asked again. |
| A save takes the former item out of the trash. | A token that may not discard could destroy what was removed. |
| **A row is written by the first save that needs one, and by each restore.** | Chosen. A server finds the home, and the committer checks only that it is still the newest. |

A save whose file is back in the tree is given the new address by its server, and then passes through the committer as any other. So rights, quotas, read leases and rivals needed no second version.

## What went wrong on the way

- A writer that has parted from its rivals changes the records in the commit that displaces the file, so no version has them. The others won back a file with a dead writer in it. The parting now names the item as their home.
- The client counted a save without new edits as one that the home must remember, though that makes no item. Its next save was taken for one that had lost its home.
- A test reads items by restoring them elsewhere and deleting them. The writer followed, and its output went to the trash under that path. The first mend kept the writer's own path, and so [leaked later bytes](bugs/idle-writer-copies-a-private-file-to-its-old-path.md).
- Rivals at first shared a replaced home too. But one of them may have replaced it, by starting again, and its record then left the other's win unfinished.
- To follow a restore is right only [if the locks do too](bugs/restored-file-has-two-lock-holders.md).
- Parted rivals at first [went on rebuilding copies](bugs/a-parted-rival-had-no-home.md).

## What it costs

These are counts. A save without a conflict has about 5 bytes more. Each restored item with a file in it writes a row of about 100 bytes, which lasts as long as the trash.
A save to the trash writes one too. Writers of one removed file take turns, with a few commits for each. Each restore or such save drops up to four expired rows.
Reading a clone of a file that is still open asks that file's mount.

## What is left

In each case the bytes are in the trash.

- A writer with unsaved bytes cannot win back [a successor that was moved before the history starts](bugs/an-old-move-of-a-successor-failed-a-close.md).
- A mount edits a file beside another, and then rewrites it. If the other wins [some of the former bytes](bugs/an-abandoned-edit-left-a-winner-unfinished.md) back, the file stays unfinished, with the record of an edit that nobody will finish.
  To drop such records at a win would also drop that of a job whose appends have moved on, and half of its output would pass for whole.
