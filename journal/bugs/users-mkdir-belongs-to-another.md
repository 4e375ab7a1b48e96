# A user's `mkdir` made another's directory

**Found by** an independent test of the clients.

**How it showed.** In a directory of mode 1777, a user's new directory belonged to root.

**Cause.** `mkdir` and `ln` sent no owner.

**Fix.** They send the caller's, as `put` does.

**Test.** `test_what_has_no_local_source_gets_its_makers_owner_and_umask`, in `python/tests`.

**Cost.** A token's `--owner` counts for them only if the caller is root.
