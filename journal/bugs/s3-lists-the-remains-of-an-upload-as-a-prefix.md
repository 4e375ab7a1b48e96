# A directory with only the remains of an upload was a common prefix

**Found by** an independent test of the connectors.

**How it showed.** A token that may not delete had made an upload in its own directory. After the object's removal, a listing with a delimiter still showed that directory, and one without showed no key.

**Cause.** The listing took any file in a directory's totals for a key, and an upload's parts are files.

**Fix.** It looks into a directory that has subdirectories and no bytes, since an ended upload's parts are empty. That costs such a prefix one more request for each level.
The parts of an upload that is under way still make their directory show. To look into every directory would cost a page up to a thousand listings, one after another.

**Test.** `TestTheRemainsOfAnUploadAreNoCommonPrefix`.
