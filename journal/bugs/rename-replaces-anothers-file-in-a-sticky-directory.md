# A rename replaced another user's file in a sticky directory

**Found by** an independent test of the clients.

**How it showed.** One user created a name while another renamed a file to it on another mount. Both succeeded, 49 times of 50.

**Cause.** The kernel checks the entry that it has looked up, and the commit took whatever was there by then.

**Fix.** In a sticky directory, a rename or removal has the committer check the owner. It fails with `EPERM`.

**Rejected.** To guard by the entry's id, and give `ESTALE`. The kernel tries again only once, so one user's racing renames would fail.

**Test.** `mount.TestAStickyDirectoryKeepsAFileThatHasJustCome`.

**Cost.** A guard in each such write.
