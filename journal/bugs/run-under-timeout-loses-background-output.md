# A task under `timeout` lost its background output

**Found by** an independent test of tasks.

**How it showed.** `coppice run DIR -- timeout 1h bash -c '... | tee >(sort -o sorted) >raw'` exited 0 and published only `raw`. The work was then deleted. That broke P94.

**Cause.** The supervisor waited only for its own process group, and took all others for daemons. `timeout` and `set -m` make other groups.

**Fix.** It waits for every descendant in its session, which it finds in /proc. It also waits for what is left of a session whose leader has ended, as after `su -c`, while that stands in the task's directory and has a stream;
and for a daemon that has a file there mapped for writing, which a remount does not notice.

Waiting for all descendants was rejected, since `ssh-agent` would hold a task for good. So was waiting for every process that stands in the directory, since some build servers do.

**Test.** `workspace.TestOrphansAreWaitedForAndJudged`.

**Cost.** A listing of /proc every 10 ms while such a process runs. A daemon that forks twice, stays in the directory and keeps a stream now holds the task.
