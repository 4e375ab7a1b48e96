# A replacing save left its client's own mark as a dead writer

**Found by** an independent test of the Go SDK.

**How it showed.** `Mark`, `SaveTo` with `Replace` and `Finish` all succeeded, and the file stayed unfinished.

**Cause.** The save starts from a copy of the base, in which the mark is dead. That was taken off only if the mark was in the same transaction.

**Fix.** The client knows its marks by their files' ids. If the file that is replaced has one, the dead twin goes. A copy to any other path stays unfinished.

**Test.** `TestAMarkOutlastsItsClientsReplacingSave`, in `client/clustertest`.

**Cost.** A lookup for a replacing save by a client that has marks.
