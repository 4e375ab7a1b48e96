# A kept save landed in the file that a rerun had emptied

**Found by** two independent tests of the fixes to saves. 2b84dc28 has it too.

**How it showed.** A job's `close` of a new file timed out. The rerun did `: >out`, and later `step >>out`. The file was whole, with the failed job's bytes before the rerun's.

**Cause.** To empty an empty file changes neither its birth nor its fingerprint, so the kept save seemed still to fit.

**Fix.** The truncation has made a rival of that writer, and a rival's kept edit is not sent again unasked if the file has been emptied since its start.

**A first try** asked that the rival be at rest too. That is so only if its own mount has emptied the file.
A second refused every rival. An independent test showed that this stranded a lone rerun over a dead writer's empty file, since whoever empties it last is a rival too (`TestAKeptSaveIsMadeIfItsOwnWriterHasEmptiedTheFileLast`).

**Left.** After a rerun on another mount, the file has the right bytes but [stays unfinished](retry-after-a-failed-close-stays-unfinished.md).

**Test.** `TestAKeptSaveLeavesAloneAFileThatItsMountHasEmptiedAgain` and `TestAKeptSaveLeavesAloneAFileThatAnotherMountHasEmptiedAgain`, in `frontend/mount`.

**Cost.** If a rank's `close` fails, and another has emptied the file after it, it needs `coppice resave`.
