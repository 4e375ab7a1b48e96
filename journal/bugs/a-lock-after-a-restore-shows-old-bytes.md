# A lock after a restore showed old bytes

**Found by** an independent attempt to break the locks that follow a restore.

**How it showed.** A file was changed, removed and restored under an idle descriptor. Its next lock showed the bytes from before the change, and its writes stayed in the trash.

**Cause.** Only a save looked for the restored file, and by then the lock had shown the old one.

**Fix.** A lock of a removed file that is open for writing first makes a save without edits.

**Cost.** That save, at each first lock of a file that another client has removed.

**Test.** "a lock after a restore shows the newest bytes" in `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.
