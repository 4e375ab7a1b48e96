# A token that might only write read small files by their fingerprints

**How it showed.** It cut a file a byte at a time, and matched each `Patched.base_content` with those of files of its own. Patching a symlink also told it the target.

**Cause.** The fingerprint is a plain hash of the bytes, and went to any writer. A patch also compared one that it was given, which confirmed a guess.

**Fix.** For a token that may not read the file, the server sets `Patch.no_fingerprint`, and the committer then neither returns nor compares one. That is decided
before the outcome is recorded, since a repeat gets that outcome whatever operations it carries. Such a writer has only its base version to go by,
so if another's patch follows its own in the same commit, the committer gives it the version before. The refusal of a symlink no longer names the target.

A keyed hash was weighed and not built. The token can write its guesses to the same path, in the same version, so equal bytes would still show.

**Test.** `access.TestAWriterCannotReadAFileByItsFingerprints` and its neighbours, and `commit.TestAWriterWithNoFingerprintStillLearnsOfAPatchBehindItsOwn`.

**Cost.** A new field in the protocol. For such a token, a move or a change of mode counts as an unseen change, so its next overwrite leaves a needless copy in the trash.
