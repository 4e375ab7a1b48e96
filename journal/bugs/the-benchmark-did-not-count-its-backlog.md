# The benchmark made an overload look like a collapse

**How it showed.** Ghosts "answered" 7,124 operations a second of 8,000, and 928 of 15,000 ([three of three](../three-of-three.md)). We took that for an overload that feeds itself.

**Cause.** The figure counts the operations that were due in the measured time. A worker sends in order, so one that falls behind in the warm-up spends the measured time on the warm-up's operations, and no figure counted those.
With 20 s of each, a steady 8,000 a second of 15,000 are 320,000 answers, of which the first 300,000 are the warm-up's. That leaves 1,000 a second, and at twice the capacity none.
The servers' counters do cover the measured time, so every cost "an operation" was too high by the same factor: one run showed 16.6 reads and 7.5 writes an operation, where there were 3.1 and 1.4.

**Fix.** The report also has `carried_per_s`, the answers that came during the measured time, and costs are divided by those. `ops_per_s`, the latencies and "holds" are as they were.
[The journal](../overload-that-feeds-itself.md) has the runs.

**Test.** `TestWhatIsLeftOfTheWarmUpIsCarried` in `internal/lab/load`.
