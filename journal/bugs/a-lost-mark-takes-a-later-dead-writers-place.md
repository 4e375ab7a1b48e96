# A lost mark took the place of a writer who died later

**How it showed.** In review. A mount lost its lease while it had a file open. Somebody ran `coppice finish` on the file. Another writer then appended to it, and died.
The mount came back and closed the file, which became whole, with the other's part. If it had been replaced meanwhile, the close added it to the trash as a whole item.

**Cause.** An entry only counts its writers that have no claim. It had one when the mount lost its mark, and one when the mount came back, which took that for its own place.
The SDK's marks do the same, and a `Resume` has the effect of the `finish`.

**What failed.** The mount was made to give up a lost mark once it saw that another had written to the file. That passed the test. But any shared log then stayed unfinished for good
if one of its mounts had been out of reach for 8 s, which breaks P38 far more often.

**Fix.** An entry [records when it was last resumed](a-lost-mark-finishes-for-one-who-resumed-it.md), and the close takes no place that is older.
The mount also reads that stamp before it takes a dead writer for itself, and before it adds a whole item to the trash.

**Test.** `TestAMountWhoseFileWasFinishedByHandDoesNotFinishForAnotherWhoHasDiedSince`.
