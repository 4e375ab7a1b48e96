# A sync took files out of a setgid directory's group

**Found by** an independent test of the mends of copies and marks.

**How it showed.** A user fetched a shared directory, edited it and synced it back. The changed files had her own group.

**Cause.** [The mend for root's files](roots-sync-gives-roots-files-to-a-user.md) set the user's own group wherever the local directory had another.

**Fix.** It is set only beneath a local setgid directory. Elsewhere it is a default, which gives way.

**Test.** `TestAUsersOwnGroupGivesWayToASetgidDirectoryUnlessItWasChosen`, in `internal/frontend/mirror`.

**Cost.** None.
