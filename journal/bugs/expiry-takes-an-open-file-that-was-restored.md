# Expiry took an open file that had been restored

**Found by** an independent test of [the fix for idle open files](expiry-takes-an-idle-file-that-is-open-for-writing.md).

**How it showed.** A directory was removed and restored while a file in it was open for writing. The file then expired, and the next write went to the trash.

**Cause.** The mount looked for it by its old id.

**Fix.** If that is gone, it looks at the last path, for a file with the same mtime. One that was restored elsewhere is found only by its next save.

**Test.** `mount.TestAFileThatIsOpenForWritingDoesNotExpire`.
