# A recovery that stops the old cluster

`recover` took three things on trust: that the old servers were gone, that a listing which stood still was complete, and that the bucket was whole.
Each could lose data in silence, and each now has a test that fails on the code before 1095185. What is still assumed is in
[docs/design/guarantees.md](../docs/design/guarantees.md#what-coppice-recover-assumes). The options that lost were only argued.

## Stopping servers that cannot be reached

The two clusters share only the bucket, which has no conditional write. So `recover` leaves a marker, and servers look for it.

| when to look | verdict |
|---|---|
| before every swing | It adds a round trip of 25 ms to each write, and is still not certain, since the store hides the marker for a while. |
| on a timer alone | A committer that wakes from a pause publishes before the timer's look returns. |
| on a timer, and each look is a lease of 6 s | Chosen. An ordinary commit makes no request. After a pause, or on a very slow store, the committer looks for itself. |

The lease is tested before the swing, not before the answer. A pause can come between any test and the answer, but by then the commit is stored,
so the recovery has it, and the late answer is true.

Polling makes the store hide the marker for its whole window, since a 404 was served before the PUT. `recover` turns that to use: it waits until it
sees its own marker, and so measures the window.

Reads look after a pause too, but go on if the store does not answer. Refusing them would turn every outage of the store into one of reads.

The marker must not stop the cluster that the recovery makes. Recoveries already raised the epoch by 2^20, so they now go to the next multiple of
that, and there is one marker for each such era. The root needs no new field. Since a marker cannot be taken back, `recover` first makes sure that
the new members answer and are blank.

## Past the end of the listing

Within an epoch keys are consecutive, so `recover` asks for them by name. But a later epoch's keys hold a random nonce.

| how to find an epoch that is not listed | verdict |
|---|---|
| wait until fresh probe objects are listed | It only makes it likely that older objects are listed too, and takes as long as the lag. |
| take the nonce out of the key | The epoch's first number is unknown too, and the nonce is part of every pack's name. |
| a record under the epoch's number | Chosen. It costs one PUT for each epoch, beside that of its first commit. It also proves that all earlier commits were published. |

The end of an epoch is found by doubling and halving, first in the listing and then by name, so the work grows only with the logarithm of its length.

## Checking

A commit is taken as the head only if a server could start from it. Then `fsck`'s own checks run on it, for at most a minute, since a whole check of a
large tree takes hours. They begin with every pack's existence and the newest commits, where a copy made during use is damaged. `recover` says which
parts it did not finish. Old damage in a large tree can therefore pass `recover`, and is left to `fsck`, with collection still off.

## Measured

At 5d59a7f or just before, on the hostile store with default flags. Each is one run on a busy machine.

| real processes | `recover` took | result |
|---|---|---|
| Three servers paused under four writers, and resumed after the recovery | 75 s | All 216 acknowledged writes came back. The old cluster acknowledged none after waking, and `status` said that it had stopped for good. |
| Three servers left running under `bench lab` at 2,000 a second, with collection | 155 s, two waits | They acknowledged writes for 12 s more. All 3,622 noted writes came back, and `fsck` found no damage. |
| One chunk deleted, with `--dry-run` | | It named the file and the chunk, and exited with 10. The cluster ran on. |

| simulated time, one epoch | waiting for the marker and `--settle` | finding the end | checking |
|---|---|---|---|
| 200,000 commits | 71 s | 5 s | 22 s |
| 2.8 million commits, half a day | 74 s | 2 s | 31 s |

A whole day was not run, for want of memory. The command is `go test ./internal/maintenance/recovery -run Measure -v -commits N`.
