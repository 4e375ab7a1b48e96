# Gaps in version numbers

`recover --accept-loss`, a recovery from a stale copy of the bucket, and the restore of a backup all go on from an older version than clients have seen.
They used to give out the later numbers again. A guard only compares numbers, so `rm -r --seen V` with an undone V could take files that its caller never saw.
A read of version V gave another tree with no error. And a file's id now derives from the version that made it, so two files would have shared one.

## How far to jump

Nothing that is left says how far the numbers got. A backup knows only its own version.

| rule | verdict (argued) |
|---|---|
| The highest number in the bucket, plus the 97 commits that can be in flight | Right only if the bucket has lost nothing, which is just when no gap is needed. |
| A fixed jump, or a start for each era | Two restores of one backup get the same numbers. So do a restored tree and a source that has been recovered. |
| The time since the last commit, times a rate that no tree reaches | This was the first plan, and keeps numbers short. But restore an old backup, work, and then restore a newer one: the second jump is the shorter, so numbers go back and later meet those of the first. |
| **The Unix time in tenths of a millisecond** | It depends on nothing that was lost, and all trees stay under one line. A tree would have to average 10,000 commits a second to pass it, and makes 67. |

The price is 14 digits, and up to 7 bytes for each stamp in an entry in place of 3 or 4. Numbers stay below 2^53, so JavaScript and `jq` read them exactly.
If the clock gives no more than a number that is known, it is wrong, and the jump is 2^32. A clock that is slow by less than that can still give a number twice,
but only to a tree that has been recovered or restored before.

## Crossing it

Much code took version N-1 for the parent of N. One idea was to make each skipped number mean the version before the gap, so that all arithmetic stays right.
But then a read of an undone version answers with another tree, which is the bug. So skipped numbers are refused, and there are two ways across:

- Whoever holds commits follows `Parent`. `Log.Between` does, for replays, old and named versions, diffs and rebuilds.
- Whoever counts asks `catalog.Gaps`, which has a row for each recovery, kept for good. Watches, `fsck`, reads by time and the collector do.

`CheckKept` refuses a skipped number, so reads, pins, names and copies all do. Guards are refused in the committer, which reads the rows only if the tree has
been recovered and the number is from before its own epoch. The commit after a gap changes no file, so the version before any user's write exists.

Making the gap huge turned slow code into code that never ends, which was useful:

- The tail's length was the head's number less the checkpoint's. Every write would have been refused. It is now counted.
- A run of commits was allocated by the difference of two numbers, in two places.
- The sweep of chunks marked 2^34 lease numbers at a time, and would have traced the tree a thousand times to cross.

A backup ends with a commit of its own, whose number the source has used too. A restore therefore stores that commit's rows under the new number, and leaves out the commit.
That broke the second try of a restore that had founded one member, which knew its root by that commit's hash. The new epoch's nonce now shows which backup it is of.

`TestEveryReaderOfTheLogCrossesAGap` makes two gaps, each in three ways, with nothing, a tail or a checkpoint between them. It then reads every version by
number and by time, watches, checks, backs up and collects, on cold servers, and tries each undone number.
