# A restore or a clone opened a group's run to the project

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** A run of mode 2770 had a narrower group than its setgid directory. `coppice cp` and `restore --was` gave it the directory's, with the mode unchanged.

**Cause.** The committer let a setgid directory replace the group of any copy. Only S3 had an exception.

**Fix.** The committer applies [the rule of groups](../groups-of-copies.md), and S3's exception has gone.

**Test.** `namespace.TestOwnersGroupsAndModes`, and every route of `private-stays-private` in a setgid directory.

**Cost.** A clone from one lab's directory into another's keeps the first lab's group, until `coppice chown`.
