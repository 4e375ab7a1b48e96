# A restore missed an open file's last bytes, or brought back an earlier file

**Found by** the exhaustive test of one file.

**How it showed.** A directory was removed before a file's first save, and its restore left the closed output in the trash. A file was replaced and then removed, and its restore brought the replaced output.

**Cause.** The restore took a saved item only in place of an unfinished file, and took the newest item of a path for the last file there.

**Fix.** A saved item keeps the birth of its content. It takes the place of that content, and of no other.

**Cost.** One more listing of the trash, if the newest item is a saved one.

**Test.** `mount.TestStoriesThatHaveBrokenAPromise`.
