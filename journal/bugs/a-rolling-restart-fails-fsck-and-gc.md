# A rolling restart failed `fsck` and `gc`

**Found by** an independent check of clients' records against the promises.

**How it showed.** The server that ran the job got `SIGTERM`. The commands exited 7 and 8, though the other two served.

**Cause.** A command followed its job at one server only.

**Fix.** If a job fails for a passing reason, and its server has stopped, it starts again at another, up to ten times. With `--resume`, `fsck` goes on from where it was.

**Left.** `import` and `discard` still exit 8 then. A repeat is safe, but would report only what was left to do.

**Test.** `TestAJobStartsAgainElsewhereIfItsServerStops` in `cli`.

**Cost.** `fsck` may print a finding twice.
