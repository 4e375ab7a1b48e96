# A user's task opened an edited file to its directory's group

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** A file of mode 640 and the clinicians' group was in a project's setgid directory. After `sed -i`, `gzip` or `cp -p` in a user's task it had the project's group, and still 640. `--group` was ignored there.

**Cause.** Those programs copy the mode, and in a user namespace cannot copy the group. Any new file in a setgid directory counted as meant for its group.

**Fix.** The supervisor notes the restricted entries that the command reads. A rewritten file keeps its group, and an evident copy loses its group's rights: see [the rule of groups](../groups-of-copies.md). `--group` overrules a setgid directory.

**Test.** `workspace.TestAUsersTaskOpensNoFileToASetgidDirectorysGroup`, `TestKeptWorkKnowsWhatItsTaskHasRead` and `TestTheNamedGroupOverrulesASetgidDirectory`.

**Cost.** A copy that is edited under a new name is still missed.
