# Reading the last fixes

Many bugs here were in the previous fix. So a model that had written none of it read the changes after b0452a31, and then used the S3 endpoint, the command line and fsspec beside two mounts, on `coppice dev --store calm --ack replicated`.

## Found

- [A restored log lacked other mounts' appends](bugs/a-restored-log-lacked-other-appends.md). That is older than these changes. It is mended for appends, but not for other edits.
- `TestAStreamOfColdWritesIsSoonNoLongerParked` failed in 2 of 8 runs on two busy cores, since scheduling decides how many of the first wave are parked. Its condition has been changed since.
- Just after a short append on a mount, a GET with the ETag of a listing gave 412, in 1 of 12 tries. The likely cause is the known false conflict: the finish counts as a change. It is left.
- In a task, a `cp -a` of an unfinished file stays unfinished even if the copy is then rewritten. That errs on the safe side, and is left.

## Tried, with no other fault

- Fourteen kinds of S3 request, each on open, just closed and just appended files.
- `rm -r`, `finish`, `chown -R`, `cp`, a directory's name and `restore` around a live writer. `sync`, `expire`, `trash restore` and names with a token that may only read and write one directory.
- Links, moves, `chmod`, truncation and rewrites of unfinished files in a task.
- fsspec's `du`, `copy` and `get` of a directory: with symlinks, missing parents, an unfinished file, an old version, and into itself.
- The new tests, eight times each, without the race detector. Those of `cli` and `mount` were cut off after 150 s, with no result.

## False alarms, settled by reading

- A feed might skip a removal if a directory's mtime is set back. But an update stamps the change time, parallel edits stamp their directory, and the log's clock never goes back.
- `Force` might let a discard skip its guard. But `Seen` is checked whatever `Force` says.
- A follower might be added to a group that has already gone back to the queue. But the group leaves the map, under the lock, first.

Knocks, lanes, the mount's resend, the removal of a task's work, the listing of backups and the spinning reader were only read.
