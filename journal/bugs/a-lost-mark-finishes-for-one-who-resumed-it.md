# A lost mark finished for one who resumed it and died

**How it showed.** A writer lost its mark. Another marked the file with `Resume`, and died. The first came back and finished, and the file passed for whole, with the other's part in it.
By the same rule it does if `coppice finish` clears the lost mark, and a later writer dies before the first is back. A mount does not resume a file in place, so that is the only way to it from mounts alone.

**Cause.** A file only counts its writers. One whose mark is lost takes one dead writer off that count, and cannot see that its own place has been given up meanwhile.

**Why the client cannot tell.** Old versions show the count, but not who was alive. A count that falls from two to one is the same whether a live writer has finished, or somebody has resumed two dead ones.
To take no place after any such change would leave a whole file unfinished whenever one of two appenders loses its lease.

**Fix.** A resume that takes dead writers off the count leaves its version in the entry, as `resumed`. A writer who asks for its place back names the last version that is known to have counted it, as `counted_in`.
The committer gives it a place only if the stamp is no later. That version is the mark's last setting, or the one before the last answered write under its lease, since a resume leaves live marks alone.
If the transaction copies an old version, it is no later than that. A kept file's record has the same versions. A resume waits for the next commit if its file was marked in this one, so there are no ties.

**What was rejected.** A stamp that goes when the file is whole would have to be set by every first mark, so all unfinished files would have the new format.
A search of the history finds no resume beside a live writer, and ends with the history.

**Tests.** Those of `resumed_lost_mark_test.go` in `client/clustertest`, of which one follows three writers against a model, and `commit.TestNoResumeFollowsAMarkInItsVersion`.

**Cost.** The format has a new field, which only a file that has been resumed carries, until it is rewritten. A mount whose file takes its name back resumes it too, and so can a save with `Replace`. Older binaries cannot read such an entry, so upgrade all servers at once. Older trees are read as before.
The protocol has two new fields. An older client names no version, and is believed as before.
A file stays unfinished if it is resumed while a writer is alive, and that one's lease ends before another renewal is answered. One file is resumed at most once in a commit.
