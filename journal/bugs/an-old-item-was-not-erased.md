# An item that was older than the history was not erased

**Found by** an independent test of 2802e2b1, of the operator's tools.

**How it showed.** A small file that had been in the trash for over a day stayed in its pack after `trash empty`, until the monthly audit.

**Cause.** Its body died as soon as a checkpoint had the discard, and its dense pack was acquitted. Erasure began only when the horizon passed the discard, and nothing looked at that pack again.
A collection that ran out of time acquitted such packs too.

**Fix.** Erasure begins at both moments, and a collection that is behind keeps its suspects. A discard now costs two rounds of copying, a history apart.

**Test.** `TestAnOldItemOfTheTrashIsErasedByTheNextCollection`.
