# A backup that a prune overlapped succeeded with holes

**How it showed.** A slow backup was still running when another finished and the place was pruned, as happens once a daily job takes over a day. It exited 0, and could not be restored.

**Cause.** A prune spares only what is newer than the newest manifest. The slow backup had copied its objects, and written its lists, before that. Only the manual forbade the overlap.

**Fix.** A backup writes a marker first, and writes its manifest only if that is still there. A prune deletes the markers before anything else. If one was of an unfinished backup,
it waits for the store to settle, and judges the place again. The marker also notices a place that was emptied meanwhile.
The backup looks once more after its manifest, which may have been held up for longer than the prune waits. It then fails, but the manifest stays, since the prune may have counted on it.

At first such a backup was then listed as any other. The backup cannot be the one to mark it, since it may be dead by then. So the prune does, before it deletes anything:
it writes `backups-given-up/ID` for each backup that has stored a list and has no manifest. That backup is never listed, counted or opened. Taking a missing list for
the sign was weighed, but a prune would then delete what is left of a backup whose list the store had lost.

A slow prune could also miss a backup that had succeeded, if a second prune had removed its marker, and make holes in it. It now lists the manifests again before it begins.

The record is for good, and at first it could cost sound backups in three ways:

- One prune removed a backup's marker, and the backup succeeded while that lingered. A second prune had found no marker and no manifest, and gave it up.
- A late manifest landed just as one prune gave its backup up. A second counted it, and deleted the older ones. No backup was left.
- The listing left out a manifest for longer than `--settle`.

So a prune that has stopped a backup keeps its own marker until that manifest must show, and one that finds another's marker waits as long. It starts again if a backup that it
would keep is no longer listed. And it asks for a manifest by name before it gives the backup up. The tests of these are in `given_up_test.go`.

**Test.** `backup.TestABackupThatAPruneOverlapsDoesNotSucceedWithHoles`, `TestABackupWhoseManifestIsHeldUpDoesNotSucceedWithHoles`, `TestAPruneKeepsABackupThatFinishesAsItIsBeingStopped`,
`TestABackupThatAPruneHasOvertakenIsNotListedAsSound` and `TestASlowPruneKeepsABackupWhoseMarkerAnotherHasRemoved`.

**Cost.** One more object for each backup, which a short backup may have to wait for. The first prune after an unfinished backup takes two minutes more, and checks twice.
A prune that finds the marker of another, even of one that was killed, takes two minutes more, until a backup removes that marker.
The record of a backup that was given up stays for good, and so does its manifest if that lands: a few hundred bytes.

A backup that begins after the prune has looked is [another case](a-backup-that-begins-during-a-prune-has-holes.md).
