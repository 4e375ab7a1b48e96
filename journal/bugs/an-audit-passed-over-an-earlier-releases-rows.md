# An audit passed over the rows of an earlier release

**Found by** an independent attempt to break the mends of upkeep.

**How it showed.** 2802e2b1 restored a file of 40 bytes. After the upgrade it was erased, and `gc --audit` exited with 0 while a pack of the catalog and its spare had it. So did the audits after a recovery, and in a restored backup.

**Cause.** New restores put no bytes in the catalog, but the old row had them, and the audit never counted the catalog's packs. Those go only by age, and the reply cache keeps them for ten minutes at least.

**Fix.** A collection that deletes such a row notes the version in its `Schedule`. An audit fails, and names the catalog, until the older packs have gone.
It cannot know of a row that the earlier release has deleted itself, or a collection that was then cut short. To fail every audit after an upgrade, until the catalog is renewed, would cover those, but would also fail in trees that never had such a row.

**Test.** `TestAnAuditNamesTheCatalogIfAnEarlierReleasePutBytesThere`.
