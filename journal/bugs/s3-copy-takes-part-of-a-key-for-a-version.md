# A copy took part of its source's key for a version

A copy from the key `a?versionId=null`, properly encoded, copied the key `a`.

**Cause.** The gateway's parser decodes the header, and then looks for the version.

**Fix.** The endpoint cuts the version off first.

**Test.** `TestAKeyThatLooksLikeAVersionCanBeCopied`.
