# Private bytes still went to the owner of the file that they replaced

**Found by** an independent test of the mends of `sync`.

**How it showed.** A user synced over a colleague's file of mode 644. He read her file of mode 640 and another group, and her file of mode 600 under umask 077.

**Cause.** [The first mend](sync-gives-a-private-file-to-the-former-owner.md) kept the owner if any group could read, and the umask excused every mode.

**Fix.** The old owner counts as a member of the old file's group and of no other, in both directions. The umask is an excuse only for a file that is shared with the caller: one that she may write, or in a setgid directory.

**Test.** `TestAnothersFileStaysTheirsIfTheyMayReadItsNewBytes`, in `internal/frontend/mirror`, and `TestACopyOutOfTheTreeGivesNoOtherGroupItsRights`, in `internal/frontend/mirror/clustertest`.

**Cost.** Modes cannot tell an edit under umask 077 from a private file. So a file that is not shared with the caller becomes hers and private, and one that is shared stays as open as it was.
