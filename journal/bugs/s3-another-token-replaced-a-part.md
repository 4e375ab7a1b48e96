# Another token replaces a part of an upload

**How it showed.** A token that could write the bucket sent an empty part, or copied one, into another's upload. That was accepted, and the owner's completion then failed with `InvalidPart`.

**Cause.** Only the write lease knew whose upload it was, and such a part stores no chunk.

**Fix.** The upload's label names the access key that began it, and no other may record a part. Whoever may write there can still abort the upload.

**Test.** `TestAnotherTokenCannotReplaceAPart`.

**Cost.** The label of an upload under way has one more field. One that began without it is not checked.
