# The S3 endpoint

Pipelines that speak S3 must keep every promise, through endpoints that hold no state. versitygw parses and
checks signatures; the questions were where S3's model and a tree differ.

## Where a multipart upload lives

Any endpoint must be able to take the next part, so the list of parts cannot be in memory.

- *In the parts' ETags.* It needs no commit. But clients compare a part's ETag with its MD5, and ListParts
  would be impossible. Not built.
- *On the ticket, in the books.* It is the right place: no version would show it, and it would expire with
  the ticket. It needs new operations in the committer and the collector. Not built.
- *In a hidden directory* (e91ad51), one empty file for each part. It needs only the SDK, and one transaction
  makes the file, uses up the ticket and removes the directory. Chosen.

The price showed when tokens came (cb8f300): a worker that may write but not delete could not finish an
upload. It now marks the directory as finished, and leaves it for a token that may delete. That clutter is the reason to move to the books some day.

## The commit in each part

A part is acknowledged once its chunks are stored and then recorded. 1 GiB in parts of 8 MiB, 8 at a time,
on the `hostile` store, in MiB/s; each run beside its own baseline, with a load average of 90 to 190 on 32 cores:

| chunks | commit | up | straight | down | straight |
|---|---|---|---|---|---|
| 8 MiB | 7c85ec3 | 240 | 370 | 424 | 519 |
| 4 MiB | not kept | 238 | 424 | 505 | 516 |
| 2 MiB | cb8f300 | 286, 268, 284 | 425, 403, 436 | 524, 520, 569 | 501, 515, 385 |

We guessed that small chunks, sent side by side, would pay for the commit. They did not: uploads stayed near
65%. They are kept for the reads, at four times the objects.

Clocks showed why. A part waits about 116 ms for the slowest of its four PUTs and 42 for its commit, where a
straight PUT of it takes 140. Its MD5 (11 ms) held up the chunks, and the SDK never hedged one before 190 ms.
One or two runs each, at a load average of 20 to 70, against 435 to 451 MiB/s straight:

| | MiB/s | PUTs a chunk |
|---|---|---|
| before (f65eb26) | 319 | |
| the MD5 beside the upload (e71d264), no gap between quorum rounds (0d319f2) | 350 | |
| and a twin for a PUT at 3 times the usual time for its size | 345, 351 | 1.02 |
| at 1.5 times | 356, 375 | 1.12 |
| **at 1.25 times** (f784e12) | 397, 376 | 1.22 |
| at the usual time | 392 | 1.36 |
| at 1.25 times, with chunks of 1 MiB | 373 | 1.24 |

So the goal is bought with a fifth more PUTs, which the straight transfer does not send. It is only just met:
88, 83 and 79% at db988ce ([mount.md](../docs/guide/mount.md)).

Two ways to hide the commit were not built. If a part were recorded while its chunks are on their way, a client that
resumes from ListParts after a crash could make a file with a chunk missing. If it were acknowledged before
it is recorded, a crash could lose it.

## The order of keys

`a-b` sorts before `a/b`, so a depth-first walk is in the wrong order, and sorting a directory of millions
is out of the question. Only directories are out of place, and only relative to names that extend theirs, so holding back
at most 255 of them puts a stream in S3's order. To resume, the few earlier names that could still be waiting are looked up. A
common prefix costs no descent, as an entry's totals tell that it holds a file. `TestListingsMatchAModel`
compares random trees and queries with S3's definition.

The older `ListObjects` call has no continuation token, so the version rides on `NextMarker`. Two of ceph's tests want a
bare key there. We took the promise over the tests.

## An ETag for a file that S3 did not write

Its MD5 is unknown. Size, time and the entry's own stamp are not enough: two files made in one commit under
`a/` and `b/` have them all in common, and swapping the directories would pass an `If-Match`. So the ETag is
of the path and the last version that changed or attached any step of it, which is what a guard tests.

## Empty directories

S3 has none, yet `rm --recursive` must not take away a task directory that a worker was given. Only
directories that a key implied are pruned, each by a plain rmdir, so a file moved in meanwhile stops it.

## What the gateway leaves to its backend

- Its hash readers take a broken connection for the end of the body, and it does not check a checksum in a
  header. `TestADamagedBodyIsNeverSaved` covers both.
- It passes over encryption headers, and routes an unknown action as a plain request: s3-tests got the object
  for `?torrent`, and `PUT ?renameObject` would have emptied one. Both are refused before it sees them.
- Its strings and its context are reused once a handler returns.

s3-tests also found a doubled ETag header, which broke boto3's large downloads while all our tests passed.

## Under faults

`coppice torture` plays four races through two endpoints, which it kills too (481eadf). To see that they can
fail, we removed in turn the guard of `If-Match`, the version in a cursor, and the emptiness check in pruning.
The first or second race of its kind caught each.

## Large files

1 GiB on the `hostile` store, 8 parts at a time, against the same client with the same parts straight to the
store. MiB/s, the range of three runs, on a machine that other work kept overloaded, with the store's files on tmpfs.
That is older code, from before extents and the servers' copies of fresh chunks. The shares are of the same run's straight transfer. The goal was 80%.

| route | parts | up | straight | | down | straight | |
|---|---|---|---|---|---|---|---|
| Go SDK | 8 MiB | 391-448 | 430-442 | 91-101% | 439-477 | 361-533 | 84-132% |
| endpoint | 8 MiB | 345-380 | 430-442 | **79**-88% | 684-688 | 361-533 | 129-190% |
| endpoint | 16 MiB | 570-589 | 336-530 | 111-170% | 1,017-1,115 | 535-597 | 177-206% |
| endpoint | 64 MiB | 874-997 | 535-566 | 163-176% | 1,888-2,501 | 659-673 | 287-379% |

Each part waits for a commit, so uploads in small parts only just reach the goal: use larger parts, or more at once.
The endpoint moves a part as several chunks side by side, and repeats the slowest fifth of them, which is how it
can beat one request to the store. To repeat it: `go test ./internal/frontend/s3api -run '^$' -bench LargeFile -benchtime 1x -count 3`.

With the present read path and the default `--memory 1024`, an endpoint peaked at 797 MiB with 24 gets of 200 MB at once.
That is `VmHWM` in `/proc/PID/status`, from [one run](reader.md) on a shared machine.

## Ceph's s3-tests, by cause

`test_s3.py` and `test_headers.py` of s3-tests (at its own commit 8f0ae7b), against an earlier release on the `hostile` store, with boto3 1.43:
**258 passed, 532 failed, 93 skipped themselves.** The files for IAM, STS, SNS and Select were not run.

    S3TEST_CONF=FILE BOTO_DISABLE_CRT=true pytest -n 12 s3tests/functional/test_{s3,headers}.py

FILE is the suite's sample, pointed at one `coppice-s3` on `coppice dev`, with an empty `api_name`, an admin's token for the main user and a reader's for
the others. Failures were sorted by name and message.

| failed | not supported |
|---|---|
| 137 | server-side encryption |
| 132 | ACLs, policies, owners and anonymous access, also where a test only sets one up |
| 51 | versioning of single objects |
| 40 | Signature Version 2, which the suite's forms use too |
| 38 | object lock |
| 38 | access logs |
| 36 | lifecycle rules and storage classes |
| 10 | CORS |
| 9 | each part's size and checksum once an upload is complete |
| 7 | bucket tags, torrents, and Ceph's own extensions |
| 5 | keys that cannot be paths |
| 5 | dates not in SigV4's form (2), a body of unstated length, a batch delete conditional on time, a part number listed twice |
| 5 | the order of tags, which varies, and so does this count; over 3.6 KiB of tags and metadata |
| 2 | a `NextMarker` that is just a key |
| 10 | Ceph's choice of error: the request is refused, with another code |
| 7 | none: six cannot make boto3 send or decode what they mean to, and one passes when it runs alone |
