# A file that was gone came back, over the one that had its name

**How it showed.** A new file was unlinked while open, or set aside when its mount lost a lock. Once the program forked, it was saved after all, and replaced or was patched into whatever had the name.

**Cause.** A close that was not the last marked a new file by a route of its own, which did not ask whether the file was gone, and then adopted the file at its name.

**Fix.** That route is gone. A close only saves, the mark goes with the save, and `trySave` and the timer refuse a file that is gone before they look at its name.

**Test.** `TestANewFileThatIsGoneNeverComesBack`.

**Cost.** None.
