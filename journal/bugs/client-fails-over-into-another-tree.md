# A client failed over into another tree

**Found by** an independent test of the core.

**How it showed.** A retired server's address came to serve another tree with the same keys. During a restart of its own servers a client tried that address and stayed, so half of its acknowledged files were in the other tree.

**Cause.** Each hello overwrote the tree's id, and nothing compared them. That id would not have been enough: it is in the keys of the objects, so all restores of a tree's backups share it.

**Fix.** Each restore draws a `restore-id`, and a hello carries it with the tree's id. A client refuses a hello that differs from its first. Its gRPC calls go over a connection that
reconnects by itself, so each names its tree and the server checks. A denial from an address that is neither configured nor in the last hello no longer fails waiting calls.
A command refuses a path in the mount of another restore.

**What else was considered.** An id in the root would be lost by `recover`, which builds the root from the bucket. Having `upgrade` draw one for older trees would change a tree's id under its clients and backups, so theirs is derived from the restore's gap.

**Test.** `TestAClientWaitsForItsOwnTree`, `TestACallThatIsMeantForAnotherTreeIsRefused` and `TestEachRestoreIsATreeOfItsOwnAndARecoveryIsNot`.

**Cost.** Clients must be restarted after a restore, as the manual already asked. A server of an older release, or one that cannot read its catalog, tells only the shared id.
