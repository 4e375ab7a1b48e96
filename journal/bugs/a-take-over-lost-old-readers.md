# After a take-over, a file that had long been open gave `ESTALE`

**How it showed.** A program opened an input, called `fstat`, and left it for longer than the history. After `mount --take-over` its reads failed, though the file was unchanged. That broke P92.

**Cause.** The snapshot had the node's last sight, but it is the version of the open that is pinned. And a small file pins nothing, since its bytes are in memory, which was not passed on.

**Fix.** The snapshot has the version that is being read, and a small file's bytes. An open listing had the same fault: its last entries are now passed on, or the new process pins its version at once. Also without a take-over, a file whose sight has expired is opened in the newest version if its bytes are the same.

**Test.** `mount.TestAReaderStaysWithItsVersionThroughATakeOver`, `TestAListingStaysPinnedThroughATakeOver`, `TestWhatNoVersionHasIsStillReadAfterATakeOver` and `TestAnUnchangedFileIsOpenedThoughItsLookupHasLeftTheHistory`.
