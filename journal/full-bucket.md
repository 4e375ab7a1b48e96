# A full bucket

A delete is a commit, and a collection needs a checkpoint and more commits. So a bucket that was full stayed full, and `status` did not say why.

The committer now keeps a reserve of noise in the bucket (`server/space.go`). The first server whose PUT finds the bucket full deletes it, and commits a
setting that has every server refuse growth. Without that setting, writers on other servers, or under the next committer, would take the room at once.

- Growth is refused as *overloaded*, which clients retry until their timeout. *Over quota* would be clearer, but a final refusal must be recorded in a
  commit, and thousands of workers that keep trying would use the reserve up. Uploads need no record, and do get *over quota*.
- A store does not say how much room it has. So the committer finds out by storing the reserve again, and a quarter more.
- Deleting old commits in place of a reserve was only argued. Nothing may be deleted before a commit has moved the horizon.

We first guessed that a few MiB would do for a small cluster. With 8 MiB, a `put -r` that filled the bucket left commits and a checkpoint of some tens of MB on
their way. Those used the reserve up, and no delete could commit. The checkpoint cannot be skipped, since nothing is collected until one holds the deletes. So the
default is 1 GiB, and the documents say what it must hold.
