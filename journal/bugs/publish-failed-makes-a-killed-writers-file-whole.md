# A killed task's half-written file was published as whole

**Found by** an independent test of tasks.

**How it showed.** Under `--publish-failed`, a command was killed with its output open. The part replaced the former result, and passed for whole. So it did by `--publish`. That broke P37.

**Cause.** Work was published in the same way however its writers had ended.

**Fix.** After a kill, files are published as unfinished unless they are known to have been closed before it. The supervisor notes that from /proc ten times a second, and holds each note back for one turn.
If only an exit code tells of the kill, its time is unknown, and no note counts.

Marking every file was rejected, since a task that is killed as it ends has whole files. A lease would tell whether a file is open, but fails the command's own non-blocking opens. Fanotify needs root.
The first try knew a file by its change time alone, which one that was closed often shares with the next one that is opened. Its name now counts too.

**Test.** `workspace.TestWhatAKilledCommandHadOpenIsUnfinished` and `TestWhatAKilledTaskHadClosedIsWhole`.

**Cost.** Up to a twentieth of a core while a command runs. Some whole files need `coppice finish`. A command that hides its child's death behind an ordinary exit code, as `make` does, is believed.
