# A part copy with the range `bytes=N-` was refused as incomplete

**Found by** an independent test of the connectors.

**How it showed.** `UploadPartCopy` gave `IncompleteBody`.

**Cause.** The gateway's parser gives such a range one byte too many.

**Fix.** The range is cut at the source's end.

**Test.** `TestACopiedRangeMayLeaveItsEndOut`.
