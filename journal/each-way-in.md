# Each way in

The benchmarks time the main job. Nothing had timed what a person does, such as copying a directory or asking who removed a file, through each of the ways in.
`internal/lab/ways/measure.py` does, on a small input and on one ten times as large, so that a cost which outgrows its job shows.

## What it found

| gap | cause | before | after |
|---|---|---|---|
| The log of a new path grew with the whole history. | While a path is absent, only the stamp of its nearest directory vouched for it, and that moves with all beneath. | 9.6, 10.4 and 11.2 s | 0.74, 0.66 and 0.70 s |
| rclone uploaded 250 MiB at a thirteenth of the SDK's rate. | It sends `Expect: 100-Continue`, and fasthttp answers only the lower case. So each part waited a second. | 17.2, 17.8 and 16.9 s | 6.5, 4.7 and 4.5 s |
| fsspec's `du` of 20,000 files | The base class asks about each file. | 15.2 s | 0.21 s |
| Its `copy` of 2,000 | It made a write for each file. Now it clones the directory, if the new path is free. | 4.8 s | 0.26 s |
| Its `get` of 2,000 | It made two calls for each file. Now it is `get -r`, and so of one version too. | 4.2 s | 1.2 s |

The first two were timed alternately. The log was of a directory just made under `/`, after 19,000 commits, on servers that had just started. The other three are single runs.

**The log.** [reading-history.md](reading-history.md) knew this limit for watches, and rejected a directory's mtime, since a user can set that back. `coppice log` then made the rare case the usual one:
nearly every path that people ask about is younger than the history. Format 6 has a change time that only servers set, so a feed now skips from the first checkpoint after that time.
If names keep changing in the nearest directory, every commit is still read. That is so in the table below, where all jobs work in one directory: `log` there still grows from 0.04 s to about 0.7 s as the history does.
Only an index of the log by path would mend that. Starting at the version that attached the path was rejected, since the log would then leave out what was there before.

**rclone.** The first guess was that other work had disturbed the run, and the second that parts of 5 MiB wait for too many commits. But boto3 took 3.4 s with the same parts.
rclone's own dump then showed 1.2 s for each part. CI had run rclone all along, and passed. Of what is left, rclone's own CPU is over 3 s.
Putting the header in lower case for good would fail a client that signs it, so it is put back before the signature is checked.

## What stays

- **`get -r` of small files takes 10 to 20 times as long as `put -r`.** It syncs each file before it names it. 20,000 took 1.1 s into tmpfs and 5.4 s onto the disk, where `cp -r` and `sync -f` took 6.1 s.
  One `syncfs` for a batch was not built, since that waits for every other program's writes too.
- **A mount waits for each commit,** which is 50 ms for a small file, and asks about each file of a directory that has just changed. `ls -nR` of 20,000 files took 13.6 s in a fresh clone, and 2.0 to 3.6 s once they had been quiet for 10 s.
- **A walk of a deep tree through a mount is quadratic in the depth** if the program uses whole paths, since the kernel asks about every element.
- **`trash restore` of files that were removed one by one** takes a write for each, and a commit for each level.
- **`trash list PATH` reads the whole trash:** 0.15 s with 620,000 files in it.

## The table

Seconds for the small input and for the large one, from one run, with the start of each process: about 0.1 s for Python and rclone, and 0.2 s for fsspec.
The client, three servers and the `hostile` store of `coppice dev` shared 2 cores of a busy machine. A job was stopped at 20 s, and the large input was left out if the small one took over 4 s.
An empty cell was not timed: that way has no such call, or only as one of the other jobs. The run had every mend above but rclone's; with that, the upload of `big` through S3 took 0.52 / 4.30.

| input | small / large |
|---|---|
| few | 10 / 100 files of 100 bytes, ten in a directory |
| many | 2,000 / 20,000 of them |
| wide | 2,000 / 20,000 in one directory |
| deep | 20 / 200 levels, with a file in each |
| big | one file of 25 / 250 MiB |

`trash`, `log`, `diff` and `undelete` come after each file has been removed by itself. The trash and the history grow down the table.

| input | job | sdk | cli | python | fsspec | mount | s3 |
|---|---|---|---|---|---|---|---|
| few | upload | 0.04 / 0.06 | 0.06 / 0.04 | 0.13 / 0.12 | 0.29 / 0.27 | 0.61 / 4.98 | 0.12 / 0.29 |
| few | download | 0.03 / 0.08 | 0.03 / 0.06 | 0.10 / 0.14 | 0.20 / 0.22 | 0.03 / 0.24 | 0.11 / 0.16 |
| few | list | 0.01 / 0.01 | 0.02 / 0.02 | 0.11 / 0.10 | 0.19 / 0.19 | 0.02 / 0.09 | 0.09 / 0.09 |
| few | find | 0.01 / 0.01 | 0.02 / 0.02 | 0.10 / 0.11 | 0.20 / 0.21 | 0.01 / 0.05 |  |
| few | du | 0.01 / 0.01 | 0.02 / 0.02 | 0.09 / 0.11 | 0.20 / 0.17 | 0.01 / 0.10 | 0.09 / 0.11 |
| few | copy | 0.03 / 0.06 | 0.04 / 0.05 | 0.13 / 0.13 | 0.21 / 0.21 | 0.59 / 5.18 | 0.13 / 0.26 |
| few | move | 0.02 / 0.03 | 0.05 / 0.03 | 0.14 / 0.14 | 0.23 / 0.21 | 0.02 / 0.02 |  |
| few | remove | 0.02 / 0.02 | 0.03 / 0.04 | 0.11 / 0.13 | 0.22 / 0.25 | 0.28 / 2.35 | 0.15 / 0.23 |
| few | trash | 0.02 / 0.02 | 0.02 / 0.02 | 0.10 / 0.12 |  |  |  |
| few | log | 0.04 / 0.04 | 0.04 / 0.05 | 0.14 / 0.12 |  |  |  |
| few | diff | 0.01 / 0.01 | 0.02 / 0.02 | 0.11 / 0.12 |  |  |  |
| few | undelete | 0.05 / 0.06 | 0.08 / 0.07 | 0.15 / 0.17 |  |  |  |
| many | upload | 0.57 / 4.80 | 0.11 / 0.47 | 0.21 / 0.66 | 0.90 / 5.89 | over 20 | 2.68 / over 20 |
| many | download | 2.50 / over 20 | 1.06 / 9.53 | 0.72 / 8.83 | 1.19 / 9.21 | 2.29 / over 20 | 1.47 / 14.78 |
| many | list | 0.02 / 0.05 | 0.05 / 0.09 | 0.16 / 0.42 | 0.26 / 0.53 | 1.63 / 13.55 | 0.34 / 2.16 |
| many | find | 0.02 / 0.06 | 0.03 / 0.07 | 0.30 / 1.78 | 0.24 / 0.49 | 0.66 / 8.04 |  |
| many | du | 0.01 / 0.01 | 0.02 / 0.02 | 0.10 / 0.10 | 0.19 / 0.21 | 1.44 / 11.22 | 0.25 / 1.81 |
| many | copy | 0.02 / 0.02 | 0.06 / 0.05 | 0.11 / 0.12 | 0.26 / 0.51 | over 20 | 2.82 / over 20 |
| many | move | 0.03 / 0.03 | 0.04 / 0.03 | 0.15 / 0.13 | 0.25 / 0.23 | 0.02 / 0.03 |  |
| many | remove | 0.03 / 0.03 | 0.06 / 0.04 | 0.15 / 0.13 | 0.26 / 0.23 | over 20 | 1.85 / 16.82 |
| many | trash | 0.05 / 0.16 | 0.06 / 0.25 | 0.22 / 0.69 |  |  |  |
| many | log | 0.35 / 0.28 | 0.29 / 0.33 | 0.32 / 0.42 |  |  |  |
| many | diff | 0.02 / 0.07 | 0.04 / 0.13 | 0.16 / 0.48 |  |  |  |
| many | undelete | 0.52 / 3.52 | 1.06 / 4.74 | 0.82 / 4.79 |  |  |  |
| wide | upload | 0.46 / 3.48 | 0.09 / 0.49 | 0.18 / 0.66 | 0.53 / 2.13 | over 20 | 2.80 / over 20 |
| wide | download | 2.21 / 18.98 | 1.31 / 7.19 | 1.54 / 9.15 | 1.40 / 6.10 | 4.28 | 1.55 / 12.03 |
| wide | list | 0.02 / 0.04 | 0.03 / 0.10 | 0.15 / 0.36 | 0.26 / 0.53 | 1.43 / 13.47 | 0.20 / 1.31 |
| wide | find | 0.03 / 0.06 | 0.03 / 0.05 | 0.22 / 1.22 | 0.24 / 0.42 | 0.02 / 0.07 |  |
| wide | du | 0.01 / 0.01 | 0.02 / 0.02 | 0.09 / 0.09 | 0.21 / 0.21 | 1.09 / 10.01 | 0.21 / 1.07 |
| wide | copy | 0.04 / 0.02 | 0.06 / 0.04 | 0.18 / 0.12 | 0.25 / 0.50 | over 20 | 2.77 / over 20 |
| wide | move | 0.04 / 0.04 | 0.06 / 0.04 | 0.12 / 0.14 | 0.23 / 0.26 | 0.03 / 0.02 |  |
| wide | remove | 0.02 / 0.03 | 0.06 / 0.04 | 0.13 / 0.13 | 0.23 / 0.19 | over 20 | 1.77 / 15.35 |
| wide | trash | 0.11 / 0.21 | 0.10 / 0.30 | 0.25 / 0.95 |  |  |  |
| wide | log | 0.57 / 0.53 | 0.48 / 0.54 | 0.71 / 0.58 |  |  |  |
| wide | diff | 0.02 / 0.05 | 0.03 / 0.11 | 0.14 / 0.48 |  |  |  |
| wide | undelete | 0.54 / 2.91 | 0.56 / 3.93 | 0.73 / 3.95 |  |  |  |
| deep | upload | 0.08 / 0.11 | 0.05 / 0.12 | 0.14 / 0.16 | 0.32 / 1.74 | 1.57 / 16.55 | 0.21 / 1.05 |
| deep | download | 0.05 / 0.40 | 0.03 / 0.29 | 0.13 / 0.39 | 0.22 / 0.53 | 0.11 / 2.23 | 0.12 / 0.45 |
| deep | list | 0.02 / 0.02 | 0.02 / 0.02 | 0.12 / 0.13 | 0.20 / 0.22 | 0.07 / 1.67 | 0.10 / 0.15 |
| deep | find | 0.01 / 0.01 | 0.03 / 0.03 | 0.12 / 0.35 | 0.21 / 0.24 | 0.05 / 0.36 |  |
| deep | du | 0.01 / 0.01 | 0.02 / 0.02 | 0.11 / 0.11 | 0.21 / 0.21 | 0.05 / 0.31 | 0.11 / 0.17 |
| deep | copy | 0.02 / 0.04 | 0.04 / 0.03 | 0.12 / 0.13 | 0.25 / 0.28 | 1.83 / over 20 | 0.24 / 2.25 |
| deep | move | 0.04 / 0.03 | 0.05 / 0.04 | 0.14 / 0.16 | 0.25 / 0.24 | 0.04 / 0.02 |  |
| deep | remove | 0.04 / 0.03 | 0.04 / 0.04 | 0.13 / 0.13 | 0.27 / 0.24 | 0.99 / 9.89 | 0.15 / 0.64 |
| deep | trash | 0.16 / 0.17 | 0.25 / 0.19 | 0.27 / 0.27 |  |  |  |
| deep | log | 0.60 / 0.80 | 0.96 / 0.66 | 0.76 / 0.77 |  |  |  |
| deep | diff | 0.02 / 0.01 | 0.02 / 0.02 | 0.12 / 0.13 |  |  |  |
| deep | undelete | 0.45 / 4.33 | 0.69 / 4.52 | 0.61 / 4.49 |  |  |  |
| big | upload | 0.29 / 1.27 | 0.39 / 1.22 | 0.45 / 1.35 | 0.47 / 1.51 | 0.53 / 1.59 | 1.51 / 16.63 |
| big | download | 0.16 / 0.59 | 0.22 / 0.71 | 0.29 / 0.78 | 0.42 / 0.84 | 0.30 / 0.50 | 0.33 / 0.90 |
| big | list | 0.01 / 0.01 | 0.02 / 0.02 | 0.10 / 0.11 | 0.20 / 0.23 | 0.01 / 0.01 | 0.09 / 0.10 |
| big | find | 0.01 / 0.02 | 0.02 / 0.02 | 0.11 / 0.11 | 0.22 / 0.22 | 0.01 / 0.01 |  |
| big | du | 0.01 / 0.02 | 0.02 / 0.02 | 0.10 / 0.11 | 0.21 / 0.22 | 0.01 / 0.01 | 0.10 / 0.09 |
| big | copy | 0.02 / 0.02 | 0.03 / 0.03 | 0.14 / 0.11 | 0.24 / 0.22 | 0.11 / 0.09 | 0.11 / 0.12 |
| big | move | 0.02 / 0.03 | 0.03 / 0.03 | 0.12 / 0.13 | 0.24 / 0.25 | 0.03 / 0.03 |  |
| big | remove | 0.03 / 0.02 | 0.05 / 0.04 | 0.13 / 0.12 | 0.24 / 0.23 | 0.05 / 0.04 | 0.12 / 0.12 |
| big | trash | 0.16 / 0.14 | 0.20 / 0.17 | 0.22 / 0.24 |  |  |  |
| big | log | 0.53 / 0.80 | 1.10 / 0.56 | 0.67 / 0.65 |  |  |  |
| big | diff | 0.01 / 0.01 | 0.02 / 0.02 | 0.10 / 0.11 |  |  |  |
| big | undelete | 0.05 / 0.05 | 0.13 / 0.05 | 0.11 / 0.14 |  |  |  |

## Values as people type them

About 100 spellings of tokens, addresses, paths, sizes, numbers, durations and dates were tried, and token, key and certificate files as other systems save them.

| input | was | is |
|---|---|---|
| `--entries 010`, or any other number with a leading zero | eight, silently | ten |
| a path that ends in a space or a carriage return | "/runs: not found", with the cause trimmed away | quoted in the message |
| a token in quotes, or after `COPPICE_TOKEN=` in its file | "not a token of this tree" | refused, naming the stray character |
| a token file in UTF-16 | the same | read |
| a byte order mark in `server.key`, `ca.pem` or the store's secret | taken for a part of the text | dropped |
| an empty file for the store's secret | no answer within 5 s | refused at once |
| `COPPICE_TOKEN_FILE` for `coppice-s3` | "no token was given" | read |

Sizes, durations and dates already worked or named the cause. A PEM file whose lines end in a lone carriage return is still called damaged.
