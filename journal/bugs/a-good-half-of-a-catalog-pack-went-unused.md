# A good half of a pack of the catalog went unused

**How it showed.** Each copy of a pack was harmed in one of five ways, in all 21 pairs that leave a block whole somewhere.

- With one copy missing, and one half of the other damaged, a backup called itself incomplete, though it had everything. Damage in a second half had done that since [it was noticed](fsck-does-not-read-a-catalog-packs-second-half.md).
- With a first half damaged, and the other copy damaged there too, a repair that had no backup mended nothing.
- Now and then a repair failed with CORRUPT, when it read a copy that it had just mended, and the store still gave its old size.
- `fsck` said "its spare copy is good" of the spare itself, and of a copy whose spare was missing. Nothing was lost, but the words pointed at the wrong object.

**Cause.** A backup wanted one copy with no flaw at all. A repair took a block from the first half, but not from the second. One phrase served for any good copy.

**Fix.** A backup is complete if one copy has every needed block in some half. A repair tries both halves, and passes over another copy that it cannot read whole. `fsck` and `status` say that another copy is good.

**Tests.** `backup.TestAnyGoodHalfMendsAPackOfTheCatalog` and `TestARepairGoesOnWhileTheOtherCopyHasNotSettled`.

**Cost.** A script that matches the old phrase must change.
