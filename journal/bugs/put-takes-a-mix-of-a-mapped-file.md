# `put` took a mix of a file that changed through a mapping

**Found by** an independent test of the command line.

**How it showed.** `put` exited 0, and the tree had bytes that the source never held together.

**Cause.** It compared size and mtime, which Linux moves only when a page first gets dirty.

**Fix.** A file whose mtime is within two minutes of now, or which is on tmpfs, is read twice. A page that stays dirty for longer than that can still escape.

**Test.** `TestASourceThatChangesThroughAMappingFails`, in `internal/frontend/mirror`.

**Cost.** That second read.
