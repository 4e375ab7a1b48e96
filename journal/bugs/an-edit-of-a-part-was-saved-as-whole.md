# An edit of a dead writer's file was saved elsewhere as whole

**How it showed.** A Writer changed some bytes of a file whose writer had died. What was then made of it was whole: by `SaveTo` with `Replace` if the file was small,
by `SaveToTrash`, and by a resave to a new path if the Writer's own mark had been set after its last save.

**Cause.** The first two take only the bytes of the file. The resave copies the version that the changes lie over, and took one writer off its count, although that version did not count this one yet.

**Fix.** `OpenWriter` notes that the file is unfinished and has no live writer. A mark knows since which version it is counted, and the record of a kept file says so.

**Test.** `clustertest.TestAFileThatIsMadeFromAnEditOfAPartIsNotWhole`.

**Cost.** Such a Writer's items in the trash are unfinished even if the file has been finished since it was opened.
