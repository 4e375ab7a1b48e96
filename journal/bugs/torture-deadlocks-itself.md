# Torture deadlocked itself, and reported a broken promise

**How it showed.** About one run in 60 ended with "the round could not finish", after 250 s. With `--faults kill-all` it was one in a few.

**Cause.** Torture held files open on its own mounts while it started processes. A child inherits such a file, and its `exec` waits for the flush. If
the child was the missing server, nothing could save the file. If Go stopped the world meanwhile, the proxies in the same process froze.

**Fix.** Each track of races through the mounts has a process to itself, and reports its outcomes on a pipe. The process that starts servers holds no
file on a mount, and the one track that starts shells holds none either.

**Test.** `cmd/coppice.TestTorture`, and `.ci/scenarios/torture-restarts-servers-beside-open-files`, which widens the window.

**Cost.** Six more small processes in a run.

**Tried.** An earlier version held `syscall.ForkLock` between the open and the close. That covered neither of those two calls.
