# `sync` dropped ACLs in silence

**How it showed.** A lab moved in, and a user whom only an ACL had named was locked out. `sync` exited 0, and the last `--dry-run` printed nothing.

**Cause.** The tree stores no ACLs. The modes were narrowed to make up for that, but nobody was told.

**Fix.** `sync`, `put`, `get` and `run` count and name each ACL that they drop, default ones too. Python's copies give a `RuntimeWarning`. `sync` does so for files that are equal as well, so a dry run or a resumed one names them all.
The exit code stays 0: no later run could copy them, so a script that repeats `sync` until it succeeds would never end.

**Test.** `TestEachACLThatIsDroppedIsNamed` in mirror/clustertest, and `workspace.TestAnACLsMaskIsNotGivenToTheGroup`.
