# A directory's name was acknowledged and kept nothing

**Found by** an independent test of 2802e2b1, of collection, names and the trash.

**How it showed.** `version create NAME DIR` raced `rm -r DIR`, and both exited 0. About one name in twelve had a version without the directory, so the run was gone when the trash expired. A transaction that named a directory and then removed it did so every time.

**Cause.** The directory was checked in the middle of a commit, and a name is for the commit's end.

**Fix.** A named directory is kept in place for the rest of its commit, as a described entry is. A transaction is refused if the directory that it named is not the one at that path after its last step. Closing the commit after every name would have done too, but would allow only one name in 15 ms.

The other operations whose effect is at the commit's end are a name of the whole tree and a pin. Neither checks the tree, so each can be ordered after all the other writes of its commit.

**Test.** `TestANamedDirectoryIsInItsVersion`. The racers of the simulation and of `torture` now name directories too, and the checker requires each in its version. Left to chance, 3,300 schedules did not catch the bug, also because the rule wanted a read that began after the name had returned, and simulated time had not moved. With a rival that removes the directory at once, and the rule going by the version, seeds 4, 33 and 53 did.
