# `find --newer` missed an edit in a delayed commit

**Found by** an independent attempt to break the mends of the clients.

**How it showed.** With the store paused, a `chown` waited for 5 s. A search for what was newer than a moment within that wait left the file out.

**Cause.** Only the version that put an entry in place was compared with the history. The version of its last change would not do: that also counts the finish after a `close`, and all that is beneath a directory.

**Fix.** A lookup at a time tells the date of its version. A change with a later date was made by a version that nobody could see by then, and so is newer.

**Test.** `TestFindTakesForNewerWhatADelayedCommitHasEdited`.
