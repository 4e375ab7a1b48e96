# Root's edit took a user's private file

**Found by** an independent test of the mends of `sync`.

**How it showed.** Root fetched a user's directory, edited a file of mode 600 and synced back. The file became root's.

**Cause.** What root fetches is root's, so [the mend for owners](sync-gives-a-private-file-to-the-former-owner.md) took the copy for a secret of root's.

**Fix.** A private file in its owner's directory stays his, if root syncs it from a directory of root's. To have root's `get` keep owners was rejected, since users could then write what root has fetched.

**Test.** `TestAnEditThatIsSyncedBackLocksNobodyOut`, in `internal/frontend/mirror`.

**Cost.** Outside his own directories, a user's private file still becomes root's, since it cannot be told from a secret.
