# Tests that failed by chance

**The problem.** Two whole runs of CI in a row failed in a test that had nothing to do with the change. Three of the causes below were bugs of the product. No limit, timing, workload or seed was changed.

## A collection under a tiny cache

Replicated schedule 40 has a cache of 2 KiB, and 10 s for its last collection, which may first wait for a routine one. The log showed sweeps of up to 4.4 s, and "deleting" steps of up to 3.2 s.
Both look packs up in the catalog through a `Scan`. That held what it had read ahead, but left what it had waited for to the cache. So each lookup fetched the same few nodes again.

| option | verdict |
|---|---|
| Scan the table of packs beside the listing, as we had proposed. | A wrong guess, dropped before it was built. The listing is in the order of 256 shards, and the table in that of numbers, so they cannot be merged. It would also help only the sweep. |
| A collection that is asked for ends a routine one on the same server. | Not built. It throws work away, and the routine one stays slow. |
| A scan keeps what it has waited for, within the bound that it has for reading ahead. | Chosen. |

| the last collection of seed 40, in simulated time | runs | missed | median | p90 | longest that passed |
|---|---|---|---|---|---|
| before | 240 | 5 | 4.7 s | 8.3 s | 9.95 s |
| after | 400 | 0 | 3.3 s | 4.9 s | 7.4 s |

In each of the three runs over 7 s, one step took about 3 s longer than usual. That is probably the one request in 1,000 that the store holds for 1 to 3 s, since listings and deletes are not hedged.
Two of those behind a routine collection could still miss the limit.

## Names that waited for a collected version

`TestDaysPassAndGarbageGoes` had left dead chunks in 2 runs of 400 under load. The writer of named trees works from a snapshot. If a name was released and its commits collected before the replay came to them,
it took them for hidden ones, and waited ten minutes. So did all later names, which meanwhile kept their checkpoints, and the chunks of those.
Now a slow replay asks every 2 s whether its version still needs a tree. `TestNamesDoNotWaitForAVersionThatWasCollectedMeanwhile` brings the wait about at will.
That this was the cause of those two runs is inferred: the failure was too rare to repeat.

## A pack that never returned to the disk

`TestAnEmptiedDiskFillsAgainAndServesScans` failed once in 30 runs, with 26 reads for 12. A reader asked for a copy and then raised the pack's count of misses, which the copier might already have reset.
The count then never came back to the value that asks for a copy. It is now raised first.

## Tests that were wrong

| what was wrong | what replaced it | why that is as strict |
|---|---|---|
| Six tests of `blockstore` read through its timeouts on the real clock, and CI runs that package at idle priority. | They run in simulated time. | Their bodies are unchanged. |
| After a revocation or a renewal, two tests of `access` waited for the first server, and then asked any. | They wait for all. | Any server that has the commit must still answer by it. |
| In `TestOneRoutineCollectionFreesAnyNumberOfChunks`, a failed PUT could land up to 60 s later, after its chunk's delete. | The collection begins once all have landed. With 50 times the errors, 16 runs of 40 failed before, and none after. | One collection must still free every chunk. |
