# Old disks served old bytes while the store was down

**Found by** an independent test of 2802e2b1, of the known issues.

**How it showed.** All members started from snapshots before the store was up. A default read gave the bytes from before an acknowledged write.

**Cause.** Reads went on after one failed look in the bucket, whatever stood behind the root.

**Fix.** They do so only if more than disks stands behind it.

**Cost.** After a power cut of most members, default reads wait for the store, as writes did. Reads by version go on.

**Test.** `TestOldDisksAreNotServedWhateverTheStoreFailsToTell`.
