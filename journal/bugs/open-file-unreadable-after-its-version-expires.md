# An open file could not be read once its version had expired

**Found by** an independent test of mounts under faults.

**How it showed.** After a pause longer than the history, and one write, reads of an unchanged file gave `ESTALE`.

**Cause.** The handle read its base only at the version of the open.

**Fix.** It goes on at the newest version, if that has the same birth and generation.

**Test.** `TestAnEditedFileIsReadThoughItsOpenHasLeftTheHistory`.

**Cost.** None.
