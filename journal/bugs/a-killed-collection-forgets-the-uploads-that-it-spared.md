# A killed collection forgot the uploads that it had spared

**How it showed.** A collection passed over the chunk of an upload that was under way, recorded its place, and died. The upload was abandoned, and on a quiet tree its chunk stayed for ever.

**Cause.** The place of a sweep was recorded as it went, but the leases that it had spared only at the end of the collection.

**Fix.** One commit records both.

**Test.** `gc.TestAnUploadThatAKilledCollectionPassedOverIsCollected`. `TestRoutineCollectionsThatTakeTurnsLeaveExactlyTheLiveChunks` tries random histories, with collections that die or are overtaken.

**Cost.** One more row in each commit that records a sweep's place.
