# A restore of its directory ended a project's mount

**Found by** an independent test of the clients.

**How it showed.** After `coppice restore --from` of the directory of a `--root` mount, every path there gave `ESTALE` until it was mounted again.

**Cause.** A restore gives the directory another id, and the kernel never looks a mount's root up again.

**Fix.** The root follows a restore, as locks do. It does not follow its path after a removal, since another project may come to have that.

**Cost.** A mount whose directory is gone asks a server at each lookup.

**Test.** `mount.TestAMountOfADirectoryOutlastsItsRestoreButNotItsRemoval`.
