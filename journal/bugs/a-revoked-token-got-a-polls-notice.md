# A revoked token got the notice of a waiting poll

**Found by** an independent reading of the guards.

**How it showed.** A poll that waited across the revocation was answered, with the paths that had changed.

**Cause.** Its answer is an outcome, and those are let through for the sake of writes.

**Fix.** A notice is withheld as a read is.

**Test.** `TestReadOvertakenByARevocationIsWithheld`.

**Cost.** None.
