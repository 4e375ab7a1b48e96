# A token could not be revoked after a restore with other keys

**Found by** an independent test of backups.

**How it showed.** `token revoke` timed out for each token that had been made with a later key than the restored tree's servers had.

**Cause.** Every lookup of a token checked that the server could derive its secret.

**Fix.** Only those that need the secret do.

**Test.** `TestATokenOfLaterKeysCanBeRevoked`.

**Cost.** None.
