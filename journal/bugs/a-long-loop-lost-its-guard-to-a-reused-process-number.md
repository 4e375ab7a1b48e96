# A long loop of `rm` lost its guard

**Found by** the outside check, in `slow-deletes` with seed 1, on a busy machine with 32,768 process numbers.

**How it showed.** One of four runs of `for d in $(ls run | sort); do rm -r run/$d; done` took an arrival, after four minutes and an outage.

**Cause.** The logs do not say. A reading found two faults, of which only the first fits that run:

- A loop goes by the listing of a command that has ended, and the mount asked that of the command's number. Once another process or thread had the number, the listing no longer counted.
- An outage was noted when a request ended, and so after that request's own removal had been taken for the end of a pause. That began the sweep of its directory anew. An endpoint did the same.

**Fix.** A process has ended if its number has another start time. A request's wait is noted before its listing or removal.

**Test.** `sweep.TestStories`.

**Cost.** One read of `/proc` in place of a signal.
