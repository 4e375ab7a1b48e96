# The version of a resumed mark could show another file

**How it showed.** One client marked a file with `Resume`, in a dead writer's place, and another moved or replaced the file in the same commit.
The version that `Mark` returned then showed the other file at that path, so a guard with that version let the writer patch it.

**Cause.** A write waits for the next commit only if what it displaces is stamped as changed in this one. A mark that left the count of writers as it was set no stamp.

**Fix.** A new claim always stamps its file.

**Test.** `commit.TestTheVersionOfAResumedMarkShowsItsFile`.

**Cost.** Such a mark is one more update in the log, as any other is.
