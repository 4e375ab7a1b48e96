# A backup or a restore succeeded with holes

**How it showed.** A place was emptied, and a backup or a restore into it began within seconds. It said that objects were there already, and lacked 5 to 8 of 20
chunks.

**Cause.** One HEAD was taken to show that an object would stay, and the store goes on showing a deleted one for a while.

**Fix.** A HEAD counts only if it was sent `--settle` after the command began. One that finds the object earlier is repeated then.

**Test.** `backup.TestABackupIntoAPlaceThatWasJustEmptiedHasNoHoles` and `backup.TestARestoreIntoAPlaceThatWasJustEmptiedHasNoHoles`.

**Cost.** A backup that finds anything in its place takes at least 30 s.

**Limits.** This rests on time. No request tells a lingering object from a live one, so the only other way is to copy everything every time. What is deleted
while the command runs is not noticed.
