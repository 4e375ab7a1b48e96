# An old move counted as a removal

**Found by** an independent review of open files.

**How it showed.** A mount was paused for longer than the history, its open file was moved, and the servers restarted. `close` gave `ESTALE`, and the output went to the trash.

**Cause.** Only the history told where an id had gone.

**Fix.** Failing that, a server looks through the unfinished files, to which the directories' counts lead. It does the same in the trash. A file that was also replaced meanwhile has no such count: its output is whole in the trash, but `close` may still give `ESTALE`.

**Cost.** A ref that is older than the history and leads nowhere costs a look at up to 131,072 unfinished files.

**Test.** `mount.TestStoriesThatHaveBrokenAPromise`, and the scenario of this name.
