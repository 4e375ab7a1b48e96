# A private directory went with its last key

**Found by** an independent test of the connectors.

**How it showed.** A directory that a key had implied was given an owner and mode 2770. After a delete and a put it was 755, and the file 644.

**Cause.** Only a label or a quota saved an implied directory from being pruned.

**Fix.** It is pruned only if the caller's next put would make it again as it is: with that owner, group and mode, and no attributes.

**Rejected.** To drop the mark at a `chmod` or `chown`. That would not protect the directories that trees have already.

**Test.** `s3api.TestADirectoryThatWasGivenOwnersOutlastsItsLastKey`.

**Cost.** Some empty directories stay, which S3 does not show.
