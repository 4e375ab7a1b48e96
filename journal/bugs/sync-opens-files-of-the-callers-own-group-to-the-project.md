# `sync` opened files of the caller's own group to the project

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** Root moved an archive in, and its 750 directory of root:root became the project's. So did a fetched directory of the clinicians, once one of them had renamed it and synced it back.

**Cause.** The caller's own group was only a default, which loses to a setgid directory. So was any group, for a `put` of one file. A fetch into a local setgid directory had the same fault.

**Fix.** A group that root syncs, or that a fetch has brought, is sent as chosen: see [the rule of groups](../groups-of-copies.md). A fetch carries the setgid bit too.

**Test.** The scenario of this name.
