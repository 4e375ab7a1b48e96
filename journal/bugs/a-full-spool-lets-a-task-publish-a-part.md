# A full spool let a task publish a part

**Found by** an independent test of the clients.

**How it showed.** The spool's disk filled under `job >out & wait`. A bare `wait` returns 0, so the cut-off file replaced a whole one.

**Cause.** The task learnt only of failed write-backs. `ENOSPC` goes to the writer alone.

**Fix.** The task asks for 1 MiB at its end, and at each look that finds less free. If that is refused, it fails, and its files are unfinished.

**What lost.** `statfs` alone knows neither quotas nor whether the caller may use the blocks that are kept for root.

**Test.** `workspace.TestAFullSpoolFailsATaskWhoseCommandHasMissedThat`.

**Cost.** A sound task fails too, and keeps its work, if another has filled the disk. A disk that is full only between two looks goes unseen.
