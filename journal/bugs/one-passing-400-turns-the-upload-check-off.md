# One passing 400 turned the check of uploads off

**Found by** an independent test of the operator's tools.

**How it showed.** A proxy before SeaweedFS answered one request of a probe with 400. Until the next probe, a chunk that was damaged on its way was stored, and `put` exited 0.

**Cause.** That request was the wrong body, and any refusal of it was taken to show that the store checks this form of upload.

**Fix.** A refusal without an error code counts only after 11 in a row, over about 4 s. Expired credentials never count.

**Test.** `TestAPassingRefusalOfAWrongBodyIsNotTakenForACheck` in `storage/objstore/sockettest`.

**Cost.** On a store whose refusals have no codes, a probe takes about 4 s longer for each.
