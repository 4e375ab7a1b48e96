# A restore from the trash just after a job's end brought back its unfinished part

**How it showed.** A job's directory was removed while it wrote. The job ended, and `trash restore` at once brought back an unfinished file. The whole one came to the trash a moment later. The outside check met that 34 times in two scenarios.

**Cause.** A file is finished after its last `close` has returned, and servers hide that by asking the mounts that its entry names. A removed file has no entry, so a listing of the trash asked nobody.

**Fix.** A listing that reaches the newest items first asks every mount that has an open file or a lock (`server/trash.go`).

**Rejected.** Asking only the writers that the listed items name. A listing from the newest would learn of them after it had passed the place of the new item, so it would need two passes.

**Cost.** A round trip to those mounts, side by side, or up to 4 s once if one has just died. It was not measured with many mounts.

**Test.** `mount.TestARemovedFileIsWholeInTheTrashOnceItsLastCloseHasReturned`, and the load `jobs`.
