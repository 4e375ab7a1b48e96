# Scratch that expires

## The problem

A lab purges scratch. In a trial, a file that had just been unpacked matched `find -mtime +30`, so the usual script would have deleted that day's inputs.
Such a script also races: a file can be written, or a run moved in, between the look and the `rm`.

## How old is a file?

| by | why not |
|---|---|
| its mtime | The writer chooses it. |
| its change time | A move, clone or restore stamps only the top. Formats before 6 give the mtime. Finishing a file changes no time. A busy directory's own change time hides when it arrived. |
| the oldest time beneath each directory, kept as the totals are | A minimum cannot be updated by a difference, so a delete would have to read its directory. Every write would pay for it. |
| **its version** | Chosen. Entries already carry `changed` and `attached`, and a guarded delete already checks both. |

The log maps versions to times for only a day. So each rule notes the newest version 32 times in its lifetime, and takes the last note that is old enough as its guard.
The committer needed no change. The price is that ages count from when the rule was set, and that a file goes up to 1/16 of the time late.

The cost follows what expires, but only on average: a directory that is all old is one operation and is not read, while a file among young ones is read at up to 34 passes after each change.
An index by time would read each once, and charge every write in the tree for it.

## Where does a rule live?

Format 6 has a field for rules in a directory's entry, and the first plan used it. But then a rule travels: `cp /scratch /paper` would make a copy that deletes itself.
Finding the rules would also take a count in every ancestor. So rules are rows of the catalog, by path, as grants are, and the field stays unused.

## The test

`gc/rules_test.go` lets writers, moves and clones in between each pass's look and its removals, and judges every removal by a model that reads only the log. Without the guard, all eight of its seeds fail.

The first version took the present from the collector's clock. A test with that clock a year fast then expired three new files. A pass now commits first, and goes by that commit's time.
