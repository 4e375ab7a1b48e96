# An open file lost a version whose name was released

**Found by** an independent test of the SDK.

**How it showed.** A large file was opened in a named version older than the history. The name was released within 3 s, and the read failed part of the way.

**Cause.** Reads put off their pins, and counted on the history meanwhile. Only the name kept this version.

**Fix.** A hello tells the horizon. `PinLater`, which files, listings, diffs and `Hold` all use, waits for the pin of an older version. A client's reads of that version share one pin, which outlasts them by a second.

**What else was considered.** Servers could keep a released version for a while. That needs nothing of clients, but a release and a collection would then not free a full bucket.

**Test.** `TestAnOpenFileKeepsAnOldVersionWhoseNameIsReleasedAtOnce`.

**Cost.** The first such read waits for a commit, or for 3 s if there is no quorum. A released name's version stays for a second after its last reader. A release during the open itself can still make the file expire.
