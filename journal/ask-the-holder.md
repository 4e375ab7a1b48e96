# Asking the holder

## The problem

Only RELEASE tells a mount that a close was the last, and `close` does not wait for it: with RELEASE held for 300 ms, it returned in 0.4. It came
0.14–0.22 ms after the flush, and the finish committed after 42–48 ms. A job that closes a file and tells another machine wins that race easily. The other
then finds the file unfinished, or its `flock` taken, which is how HDF5 failed.

| option | verdict |
|---|---|
| Guess the last close from `/proc` | The first mount did. It fails in containers and without root. |
| Readers and copies wait 250 ms for files that look closed, and a mount says "still open" after 20 ms without a RELEASE | Two more guesses from timing. |
| Ask the mount, through the poll that it has for [read leases](read-leases.md) | Chosen. |

## Can a mount know?

It must have read every RELEASE that the kernel has queued. Wrong answers of "still open", from prototypes under load:

| method | wrong |
|---|---|
| go-fuse's server, no drain | 2,829 of 20,000 |
| the same, with an empty `NOTIFY_RETRIEVE` as a marker | 70 of 20,000, since its readers overtake one another |
| the same, with `max_background` 1 | 0 of 20,000, but 15 of 200 with read-ahead, and reads twelve times slower |
| one reader of our own, one drain, read-ahead pending | 392 of 400 |
| two drains, `max_background` 4 | 105 of 600 |
| two drains, `max_background` 65,535 | **0 of 81,500**, at 50 µs |

No open file was called closed, in 5,000. The kernel itself held a file after its process had gone in two cases: one registered with `io_uring` (50 of 50,
by about 40 ms), and a mapped one while another process read `/proc/PID/smaps` (20 of 3,000). Both err towards "still open".

go-fuse exports its parser as `ProtocolServer`, so `fusedev` needs no fork. It does not export mounting or notifications for that, so those are written again.

## Who asks

- **Writes ask in the committer.** A refusal is recorded in the reply cache, so the receiving server cannot ask after one and send the write again. To look
  beforehand would cost every delete and lock a read index. The committer sets aside only a write that it has just found to be in somebody's way.
- **Reads ask from their own server,** which finds the holders, so the committer only passes questions on. A claim lease says whether its client polls,
  so a file that the SDK is writing costs no trip at all.
- **The `stat` of a directory asks about all beneath it.** The first plan asked only at the refusal. But `rm -r` looks and then deletes what it saw, and a
  finish is a change, so asking at the refusal only turned "in use" into a conflict. Programs also take a version from a `stat`, and read at that.
- **One short deadline was the wrong guess.** A mount answers after its finish has committed, and the store can stall for seconds. So the wait lasts while
  the mount renews its lease, up to 10 s. A dead one lapses in 4 s, and is not asked again.
