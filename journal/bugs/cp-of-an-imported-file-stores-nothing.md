# `cp` of an imported file stored nothing

**Found by** an independent test of stores.

**How it showed.** A synced copy was lost, even in a named version, when the other bucket's object was overwritten.

**Cause.** `copy_file_range` shared any range, also one that only refers to an object. S3's copies and `Writer.CopyRange` did too. A task copies through its local disk, and was right.

**Fix.** Each asks `File.Refers`, which looks at the range's parts, since the entry of an edited import does not tell. It then copies the bytes.

**Test.** `TestACopyOfAnImportedFileHasBytesOfItsOwn`, of the mount and of the S3 endpoint.

**Cost.** Such a copy moves its bytes. Any other makes one or two more requests, and more for a very large source.
