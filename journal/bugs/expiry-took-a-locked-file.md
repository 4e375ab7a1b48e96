# Expiry took a locked file, and the files of a running task

**How it showed.** On a mount, `flock` held an old file under a rule. The file went to the trash, and a second `flock` of that path succeeded. And with a task in `/proj`, a rule on `/proj/tmp` took a file that the task was to change.

**Cause.** The committer judged an expiry by the stamps and the writers of what it removes. A lock changes neither, and a task changes only its own directory.
The search looked for tasks only from the rule down, and only in its snapshot, so it also missed one that began during a pass.

**Fix.** The committer refuses to expire what is locked, or lies beneath a live task (`claims.CheckUnused`). The search asks the same, so the neighbours of a locked file still go.

**What stays.** A file that a mount has opened with `O_RDWR`, and has not changed, expires: no server knows that it is open. The promise now says "being written".

**Test.** `gc.TestExpirySparesWhatIsInUse`.
