# A copy gave private bytes to the owner of the file that it replaced

**Found by** an independent test of the mends of `sync`.

**How it showed.** Root fetched a file of mode 600 over a user's local file, and that user read it. A sync into the tree did likewise.

**Cause.** [The mend for groups](get-over-a-file-changes-its-group.md) kept the old owner, whether or not he could read the source.

**Fix.** The old owner stays only if he owns the source, or the file's group or others may read that. Otherwise the copy is the caller's.

**Test.** `TestACopyOutOfTheTreeGivesNoOtherGroupItsRights`, in `internal/frontend/mirror/clustertest`. Also `TestASyncShutsOnlyWhatIsItsCallers`, in `internal/frontend/mirror`.

**Cost.** None.
