# Every short story about one file

About 40 bugs had been mended one by one in what happens to an open file when another client rewrites, removes or restores it, and 2b84dc28 still had 20.
No test could show the family. [The three mounts](three-mounts.md) left out writes after another mount's removal or truncation, and the committer's model restates the committer's rules.

    go test ./internal/frontend/mount -run EveryShortStory -v                     the search
    go test ./internal/frontend/mount -run EveryShortStory -timeout 2h -deeper 1  one step more, as in .ci/nightly
    go test ./internal/frontend/mount -run EveryShortStory -v -story 'a1 trunc; c rm'    one story, with the tree after each call
    go test ./internal/frontend/mount -run LongStories -wanders 1000    ten random steps, shortened if they fail

## How it works

A story is what programs do to one file, such as `a1 trunc write sync; b1 trunc write close; a away; c rm`.
`a` and `b` are mounts, with the descriptors `a1`, `a2`, `b1` and `b2`. `c` is an SDK client, and `c1` its `Writer`. [story.go](../internal/lab/onefile/story.go) explains each verb.
The faults are a lost answer, an outage that ends leases, a mount's death, the expiry of the history, and a restart of the server.

The mounts' handlers, the SDK and a whole server are real. The kernel, the network, the store and the clock are simulated, and each story gets new ones.
All that the test knows of a mount's insides is in [nokernel_test.go](../internal/frontend/mount/nokernel_test.go); the rest goes through the FUSE library's interface.
After a story the faults end, all is closed, the file is read at once or restored, and every item of the trash is read.

Each write is one byte, whose value tells its writer and its call. [The oracle](../internal/lab/onefile/oracle.go) sees the calls, their errors, the tree after each, and the files at the end.
It predicts no result. It knows nothing of births, records or saves, and checks only this:

| check | promises |
|---|---|
| No byte is misplaced, repeated or made up. | P3, P45 |
| A confirmed byte is in the tree or the trash, unless one who had the file open may have seen it and overwrote it. | P1, P24, P47 |
| No whole file has bytes of two rewrites, once one has changed a byte of the other. | P47 |
| No whole file has a part of an output, or bytes of a writer that is open or dead. | P37 |
| No whole file has a hole where a rival's confirmed byte was. | P46, P47 |
| One file has all of a closed output, and a rewrite's is whole. | P40 |
| Writers who are no rivals end in one file, also after a move or a restore. | P25, P45, P46, P49 |
| The file is whole after the last close, unless a writer died or could not save. | P38, P41 |
| A call fails only for a reason that the manual gives. An open shows the newest bytes. | P6, P40, P44 |
| The same story without its readers and lost answers ends with the same bytes. | P3, P48 |

A *scope* is a beginning, some steps and a depth. The search plays every order of those steps, the shortest first, and does not go on from a violation.
Two scopes have nearly all verbs, and eleven have a few steps of several calls each.

## How deep it goes

| run | steps after the beginning | stories | time on one core |
|---|---|---|---|
| `go test` | 2 of nearly any kind; 2 or 3 in the other scopes | about 4,200 | 43 to 47 s |
| with `-race` | one fewer | about 430 | 26 s |
| `-deeper 1` | one more | about 72,000 | 12 minutes |

A beginning has up to five calls and a step up to four, so the default's longest stories have 15 calls, and then the closes. It is exhaustive only within each scope.
The test logs a digest of all its results, which was the same in 12 runs of 12.

## What it finds in 2b84dc28

It finds 208 stories with a violation among 4,106. These are the shortest that its scopes have for the bugs that were known.

| bug | story | result; "." is a zero, and "?" unfinished |
|---|---|---|
| readers-lock-mixes-two-rewrites | `a1 trunc write sync; b1 trunc write close; a2 read lock close` | The first output is whole nowhere. With `a1 write` they are mixed. |
| ranks-with-one-header-lose-their-parts | `a1 trunc; b1 trunc; a1 header write; b1 header` | Only the header is left. |
| rerun-mixes-with-a-writer-that-was-cut-off | `a1 trunc write; a away; b1 trunc write write close` | `AQ` |
| rewrite-after-truncate-mixes | `a1 trunc write sync; b truncate; b1 trunc write close; a1 write sync` | `PB` |
| ftruncate-mixes-two-rewrites | `a1 trunc write sync; b1 open empty write close; a1 write sync` | `PB` |
| writers-rewrite-is-no-rewrite | the same with `c1`, and `a1 trunc; a kill; c1 open empty write close` | `XB`, and `X?` |
| replaced-output-has-holes | `a1 trunc write sync; a away; a1 write; c put age` | No file has `AB`. |
| header-last-mixes-two-rewrites | `a1 trunc; b1 trunc; a1 write at1 sync; b1 at1 sync` | `AP` |
| restored-file-lacks-another-mounts-write | `c put; a1 open; b1 open at1 sync; a1 at0 sync; c rm` | `1P`, without `A` |
| removed-under-two-writers-loses-a-write | `c put; a1 open; b1 open; c rm; a1 at0 sync; b1 at1 sync` | `1P`, without `A` |
| overwrite-skips-the-trash-while-the-file-stays-open | `a1 trunc write sync; a2 open write` | `A` is nowhere. |
| restore-is-unfinished-after-a-lost-lock | `a hold; a1 trunc write sync; c rm; a away back` | `A?` |
| finished-writer-returns-as-dead | `a1 log write sync; b1 log write sync; a1 close; a rm` | `AP?` |
| idle-writer-leaves-removed-file-unfinished | `c put; a1 log; c wait rm` | `12?` |
| restored-while-open-stays-unfinished | `a1 trunc write sync; c rm restore` | `A?` |
| old-move-counts-as-a-removal | `a1 trunc write sync; a away; c mv age restart` | `A?` |
| rm-refused-after-a-short-append | `c put; a1 log write exit; c tidy` | A false conflict. |

It cannot reach the other three. Two need a second file, as a copy: clone-misses-an-unfinished-file, and the whole copy of a part by `dd`.
The third is a mount that is killed a millisecond after a close. Here a mount dies only between calls, so before it has read the release or after its commit.

## What it has found since

Open bugs had marked tests, and conditions that excused them in the search, until [the last to empty a file came to own it](last-to-empty.md).
Any violation fails the search. These were not known before, and are mended.

| story | result | since |
|---|---|---|
| `a1 trunc write sync; a2 log write; b1 trunc write close; a1 write` | An appender on the same mount has two rewrites mixed, as `PB`. So it does if `b1` uses `ftruncate`. | 2b84dc28 |
| `a1 trunc; b1 trunc; a1 at1; b1 write sync write` | Rivals part, and the mix `PA` passes for whole. | 2b84dc28 |
| `a1 trunc; b1 trunc; a1 write; b1 at1 sync header` | The loser's closed output is whole nowhere. | 2b84dc28 |
| `a1 trunc; c put; a1 lock; a2 open write` | A byte of the put is in neither the tree nor the trash. | 2b84dc28 |
| `a1 open; b1 open; c put; b1 write` | The file in the tree is unfinished for good. | 2b84dc28 |
| `c put; a1 open; c rmdir; a1 write` | A restore of the directory leaves the closed output in the trash. | 2b84dc28 |
| `a1 trunc write sync; c put rm` | A restore brings the replaced output, and not the file that was removed. | 2b84dc28 |
| `a1 log write; b1 trunc write sync write` | The trash has half of an output as a whole file. | the first mend of rivals |
| `a1 trunc at1 sync; b1 trunc close; a1 at1 sync; c age` | A sparse output's `close` gives `EIO`, with no fault. | the first mend of rivals |

After [homes](homes.md), 25 of 1,250 long stories still broke a promise. Those led to the mends of [parted rivals](bugs/a-parted-rival-had-no-home.md), of [locks](bugs/a-lock-kept-a-job-from-its-restored-file.md) and of [one more mix](bugs/a-winner-was-mixed-with-a-later-rewrite.md).
The first 60 now run in every test. About 1 in 200 further ones still breaks a promise with no condition for it, nearly always by a file that stays unfinished.

## What it leaves out

- Calls never overlap, so it meets no race within one, other than a release that comes late.
- Files are a few bytes, and so never in chunks. There are no mappings, page cache, rights or quotas, and there is one server.
- It takes no lock on a mount that has the file open for appending, since that can need a real kernel.
- Where the record cannot tell what came first, the oracle demands the less. So it passes some wrong results.
- It does not write a scratch file, whose bytes no close saves.
- An open bug hides any other of the same kind in the stories that meet its condition, and all that would follow it.

## What was tried

- **Merging equal states** would allow ten steps. But goroutines cannot be copied, so each story is played from the start anyway.
  And a key of all that matters would have to name every field of the handles, while any lesser key merges just the states that these bugs tell apart. It was not built.
- **Making a story cheaper.** A profile has no peak: the time goes to new goroutines' stacks, allocation and encoding.
- **The simulated network's random delays** stopped two of three early runs for good. Simulated time stands still while a goroutine waits for a `sync.Mutex`,
  and the mount held one while it read a byte from a server. Messages now take no time, and a story that is stuck ends the test with its name.
- **The first oracle demanded too much.** It wanted the trash to have what a `Writer` overwrites knowingly, and a `close` to fail after any `O_TRUNC` that leaves a hole where another's bytes were.
  Neither is promised. Random stories showed such mistakes within a minute.
