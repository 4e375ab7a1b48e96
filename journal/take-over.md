# Replacing a mount's process under running jobs

**Problem.** A mount could be upgraded only by draining its node. A trial also found that a mount which was told to stop detached at once: a job with absolute paths then wrote 3 of its 6 outputs to the local disk, with no error.

## What is passed on

The kernel takes an answer from any process that has the device. So the old process sends that, and a snapshot of what the servers cannot tell: nodes, handles, writers, locks and listings. `internal/frontend/mount/takeover.go` has the protocol.

| question | chosen | rejected, by argument |
|---|---|---|
| Who goes on if one dies? | The old process decides, and says so. An end of the socket with no verdict means that it is dead. | `exec` in place has no way back if the new binary fails. Timeouts on both sides can leave two servers of one device. |
| Unsaved bytes | They are saved first, so they outlast both. Only files with no name travel, in an unlinked local file. | Passing the spool's pages ties two releases to one layout. |
| Locks and writers | The new process assumes the old one's client id and claim lease, with sequences far ahead. The servers need no change. | A new lease would need a commit for each lock and writer, and a moment in which another could win the lock. The id must go along, since servers ask the client that took the lease. |
| Requests under way | The reader holds new ones back until the handlers have returned. A wait for a lock is interrupted, and its request is passed on. | Just stopping the reader deadlocks: a handler may wait for a marker, or for a page that an unread READ has locked. The kernel's resend of requests needs Linux 6.9. |
| The socket | A file in the spool, in a directory of mode 700. | An abstract socket is open to a container's root on the host's network, who would get the device. |

With a writer, a mapping, a temporary file and two SQLite clients running on the `hostile` store, eight take-overs each took 120 to 700 ms from the start of the new process to the exit of the old.
Four more new processes were stopped and killed on the way. All the data checked. That is one run, on three busy cores.

One trap: gob drops a pointer to zero, so a pending truncation to 0 would have become no truncation.
And a wrong guess: a node without lookups was taken for one that the kernel had forgotten. The stand-in for a create has none either, so its `open` gave `EIO`, in 3 of 20 runs of the busy test.

## The bare directory

Staying mounted until the last job ends would let one idle shell block a stop for ever, and a new mount on top would bury the old one. So the mount still detaches. The directory loses its write permissions when it is first covered.
For root, which heeds none, a dead mount is put beneath the live one before that is detached, so there is no moment without a mount. It is removed when the process ends, since scripts expect to `rmdir` the directory then.
