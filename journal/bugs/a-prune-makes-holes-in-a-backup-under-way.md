# A backup that a prune overlapped succeeded with holes

**How it showed.** A slow backup was still running when another finished and the place was pruned, as happens once a daily job takes over a day. It exited 0, and could not be restored.

**Cause.** A prune spares only what is newer than the newest manifest. The slow backup had copied its objects, and written its lists, before that. Only the manual forbade the overlap.

**Fix.** A backup writes a marker first, and writes its manifest only if that is still there. A prune deletes the markers before anything else. If one was of an unfinished backup,
it waits for the store to settle, and judges the place again. The marker also notices a place that was emptied meanwhile.
The backup looks once more after its manifest, which may have been held up for longer than the prune waits. It then fails, but the manifest stays, since the prune may have counted on it.
So it is listed as any other: `TestABackupThatAPruneHasOvertakenIsNotListedAsSound` is expected to fail. Marking it as incomplete has not been tried.

**Test.** `backup.TestABackupThatAPruneOverlapsDoesNotSucceedWithHoles`, `TestABackupWhoseManifestIsHeldUpDoesNotSucceedWithHoles` and `TestAPruneKeepsABackupThatFinishesAsItIsBeingStopped`.

**Cost.** One more object for each backup, which a short backup may have to wait for. The first prune after an unfinished backup takes two minutes more, and checks twice.

A backup that begins after the prune has looked is [another case](a-backup-that-begins-during-a-prune-has-holes.md).
