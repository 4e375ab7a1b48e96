# find, sync, and the console's second look

## The problem

In a trial, a search was `ls -lR` and awk, or `find` on a mount, which took 14.8 s for 10,000 files. A second `put -r` of a sequencer's folder stopped at the first file that existed,
and `--replace` sent all 200 files again. One dead writer's log made `get -r` fetch 0 of a run's 43 files.

## find

It runs in the client. A filter on the servers would save the network, but needs a new call with its own resumption and limits, and the client met the aim of 15 s.
A directory's totals and last version rule it out for `--larger` and `--newer`. Doing so for `--unfinished` [missed files](bugs/find-missed-unfinished-files.md). Times are over 10 million files, in clones that the servers had cached, on 3 shared cores:

| | time | the client's CPU |
|---|---|---|
| a request for each directory of up to 4,096 entries (a wrong guess: that made 100,000 requests) | 27–47 s | 16–20 s |
| up to 262,144 entries to a request, unless a condition can skip directories | 3.8–5.8 s | 3.7–3.9 s |
| `ls -R` and `grep`, one run | 3.8 s | 3.4 s |
| `--newer 1m`, which skips by version | 0.06–0.13 s | |

The first row ran beside a test, so compare the CPU. Eight listings run at once, for cold trees; on these warm cores that gained nothing, and it was not measured cold.

## sync

It merges a local walk with one listing, so it holds neither in memory, and keeps no state to resume from. 100,000 unchanged files take 0.3 s. There is no hash of a whole file, so it compares size and mtime, as rsync does.

`--delete` makes a pass of its own first, so that a refusal changes nothing. A limit on the share of files deleted was rejected: it refuses honest clean-ups, and teaches scripts to say `--force`.
The accidents to stop are an empty mount point and the wrong directory, and in both the two sides have no file in common.

## The console

A trial in a browser lost nothing, but found eleven faults. Two needed a choice:

- **A double click** showed the refusal of the second request. The page now sends a form once. Remembering requests on the server would also work without scripts, but the console needs those anyway.
- **Space compared only 20,000 names,** and missed a huge file that sorted last. It now lists until the bytes that are left cannot change the map, or for 7.5 s, and says so if the time ran out.
