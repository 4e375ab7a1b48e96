# A paused restore was taken for dead

**Found by** a reading of [the first mend](a-second-restore-deleted-a-live-trees-commits.md).

**How it showed.** A `backup restore` was paused just before it gave the servers its root. A second run into the same place deleted its commits. If the first then reached the servers before the second, their tree lacked its first commit.
That took no newer backup: a second run of the same one deleted it too.

**Cause.** The second deleted first, and asked the servers afterwards. No look at the store can tell a paused run from a dead one.

**Fix.** The servers take only one root. So a restore starts them first, and deletes only once they have its own. One that loses removes its marker. One that finishes a half-made start may also take over what other runs have left.

| option | verdict |
|---|---|
| Never take over from a run that has stored its last commit. | If a follower has pruned that run's backup, the whole copy is wasted. |
| Reserve the servers, delete, and then start them. | The register has no such step: members that have the first record start by themselves. |

**Cost.** A run that dies between the start and its deletes leaves the other's marker. The tree is sound, but `relocate` refuses a copy that has that key, and names it.
Two runs that give one place to two sets of servers are told apart only by time, as before.

**Test.** `backup.TestTheServersDecideBetweenTwoRestores`.
