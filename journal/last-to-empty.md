# The last to empty a file owns it

## The problem

Two jobs that write one file must not be mixed, and the ranks of one job must be. Both open the file with `O_TRUNC` and write at offsets.
[The former rule](rivals.md) let such writers share the file until one changed another's bytes. That took an account of each writer's output, comparisons of bytes by the client,
four kinds of marks in the entry, and looks at `/proc` to learn which process had read what. It still left seven known issues, two of them a mix that passed for whole.
Each mend had bred the next bug, since no rule can tell two programs apart that make the same calls.

## Options

| option | why not |
|---|---|
| Always share, as CephFS does. | Two jobs mix in silence. |
| Refuse the second opener. | It breaks `exec 9>lock; flock 9`. |
| Go on refining the comparison. | Of 4,695 short and 1,000 long stories, 4 left a closed output whole nowhere, and 8 left a file unfinished or failed a call for no allowed reason. |
| **Displace the earlier writer,** much as gcsfuse does. | Chosen. A lab has many duplicate jobs, and few ranks. |

A rough trial of the last had none of those 12. In 33 of its stories the survivor of two ranks had a hole and passed for whole, which is why such a file stays unfinished.
In 11 a displaced descriptor truncated or locked the file, and stayed in the trash. Both take it back to the name.

## Choices within the rule

| question | chosen | not chosen |
|---|---|---|
| Does it begin a new content to empty an empty file? | Always. A reader of an empty file follows into whatever that becomes, so `touch log; tail -f log` survives `prog > log`. | Only if the entry names another writer. A writer is named only after 0.7 s, so it would have shared the file or not by its timing. |
| A mount has an appender and a job on one displaced file. | The committer makes the appends to both contents. | The trial moved the mount on, and failed the job's later writes, so its output was whole nowhere. To leave the appends in the trash breaks "appends follow the name". A second buffer for appenders would have touched every request of the mount. |
| Does `close` fail if another empties the file after this writer's unlock? | No. What was written under a lock is handed over by its release. | To fail it breaks every counter that is rewritten under `flock`. |
| How are holes found? | The entry keeps the offset of the first, and each save moves that on, so each extent is looked at about once. | A search at the finish would load all the extents of a huge file in the committer. "It wrote out of order" would fail a job that writes its header last. |
| Mounts of earlier formats | Their saves are refused. | They would put a displaced output in the trash, and tell their programs that all was well. |

## Wrong guesses

- We expected a truncation to 0 by an SDK `Writer` to need no change. But it now trips that Writer's own guard when its answer is lost, and the Writer took its file for moved.
- We took the count of writers from a save's outcome, which does not have it. The first rank to close then failed, though another was still filling the holes.
- A token that may only write could not be displaced, since it may not read the file that its edits go on from. An empty one is not read any more.

## What the long stories found

The short stories passed at once. Of 12,600 long ones with new seeds, 29 failed. Most were the oracle's, which had yet to learn the rule. These were the product's, and all but the first three are older than the rule:

| story | cause |
|---|---|
| `a1 log; b1 log; a2 open; a rm; b1 write sync; a2 empty` | A writer that empties a removed file has a home to itself, and left its record in the others'. |
| `a1 trunc; a2 log write; c put; a1 flush; c rm` | A displaced writer's appends made the successor unfinished, and its finish missed that once it had been removed. They leave it as whole as it was. |
| `a1 open; b1 trunc write close; a rm; a1 at0` | The mount took its empty, displaced file for a scratch file, and dropped its bytes. |
| `a1 trunc; c mv rm age restore rm` | Nothing led from a restore to the item that a second removal had made. |
| `a1 trunc; a away; b1 open; c rm age; b1 write` | The search of the trash knew a file only by the searcher's own record. |
| `a1 open; a rm away`, and `a1 trunc; c rm; a away back; c restore` | The close of an empty file did not make its writer live again, so nobody asked its mount. |

After these mends, 5,040 more with new seeds (from 400,000) all passed.
The oracle also lacked two things that the manual says: a scratch file may be opened beside an earlier one, and a lock's holder stays in the trash if another has changed its restored file.

## What it costs

- Ranks that all use `O_TRUNC` fail, all but one. A surviving first rank's part has no hole, and looks whole.
- A logger without `O_APPEND` that another machine truncates goes on in the trash. At first an SDK `Writer` that appends failed too, which [has been mended](appenders-follow-an-emptying.md).
- A content that one of its writers has left, by an append, a lock or an emptying, stays unfinished in the trash.

## A late save takes nothing back

A kept save carried its program's `chmod`, and so undid a later one by another. The client tried to notice by comparing two looks at the file, which a fingerprint or an append bypassed.
That comparison also refused a kept edit after a mere rename. The committer now takes the bits that both modes have, and ignores a kept owner.
Whether the bytes have changed is told by the file's generation and size, which the record keeps. The cost is that a late `cp -p` may leave a narrower mode.

## Kept saves of format 7

Such a writer's file may have been emptied under it without a new birth. So if others have changed the file, `resave` makes the writer's own in the trash.
That is unfinished if it may have bytes of both. `internal/lab/formats/testdata/rivals-7.tar.gz` was made by b2cf8374.
