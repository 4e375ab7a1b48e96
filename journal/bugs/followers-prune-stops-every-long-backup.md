# A follower's prune stopped every long single backup

**Found by** a reading of the backups' code.

**How it showed.** Beside `backup --follow`, a single backup that lasted past the follower's next prune failed with "the place was pruned". In a large place `backup --full`, the remedy for a rotted object, could therefore never end.

**Cause.** A prune cannot tell a live backup's marker from a killed one's, so it removes both. A follower prunes every 15 minutes.

**Fix.** A backup writes a sign of life every 4 minutes, and a follower puts off its prune within 10 minutes of one. Safety does not rest on the sign.

**Rejected.** To write the marker itself again would undo a prune's removal of it. To spare every marker for a day would stop prunes after each killed backup, and still fail a longer one.

**Cost.** A killed backup can delay one prune.

**Test.** `TestAFollowerPutsOffItsPruneForASingleBackup`.
