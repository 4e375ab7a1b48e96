# A guarded finish went to another file than the one that it guarded

**How it showed.** A marked file was moved, and a new one took its name. A transaction of the SDK guarded the new file, and finished the mark at that name.
The finish followed its claim. So the moved file passed for whole, though the save's bytes had gone to the new one.
And if the answer was lost and forgotten, the unchanged new file was taken for proof that the finish had not been applied. A second finish then took a dead writer's place.

**Cause.** A guard on the path was taken to mean that the finish could be applied only there. Nothing made that so.

**Fix.** Such a finish first brings its claim to the guarded file, as one does after an unknown outcome. A file that has moved away stays unfinished.

**Tests.** Those of `guarded_finish_test.go` in `client/clustertest`.

**What failed.** Bringing a claim needs the right to write. So a close was refused, and left its file unfinished, if all was saved and the file had been moved to where the token may only read.
Now a finish that is denied, and changes nothing else, is sent again alone.

**What lost.** Distrusting the guard would not have cured the first case, and a mount's close that is lost and forgotten would have left a moved file unfinished.

**Cost.** One more operation in such a write, which includes most closes on a mount. It adds nothing to the commit.
