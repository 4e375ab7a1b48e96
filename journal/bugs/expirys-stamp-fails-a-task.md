# The stamp that keeps an open file from expiry failed a task

**Found by** an independent test of [that fix](expiry-takes-an-idle-file-that-is-open-for-writing.md), of which it was a regression.

**How it showed.** A notebook had a SQLite file open while a task rebuilt it. A rule expired another file, and the task was refused, since its own "has been changed".

**Cause.** A mount stamped all that was old beneath the rule's path, also what a task or a deeper rule keeps anyway.

**Fix.** It first asks a server whether the rules would take that file, by the call of `expire dry-run`.

**Test.** `mount.TestAFileThatIsOpenForWritingDoesNotExpire`.
