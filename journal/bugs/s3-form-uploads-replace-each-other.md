# Uploads through one form replaced each other

The key `inbox/${filename}` was taken literally, so each upload answered 204 and sent the one before to the trash.

**Cause.** Nothing substituted it, and the gateway drops the file's name.

**Fix.** `acceptForm` finds the name, and puts it into the fields before they are checked against the policy. A file with no name is refused.

**Tests.** `TestUploadsThroughOneFormDoNotReplaceEachOther`, `TestAFormIsDoneAsSentOrRefused`.
