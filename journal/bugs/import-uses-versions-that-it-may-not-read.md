# An import used versions that it might not read

**Found by** an independent test of the operator's tools. An earlier fix had brought it in.

**How it showed.** The servers lacked `s3:GetObjectVersion`, and could not read the first object at all. The import exited 0, and every file was unreadable.

**Cause.** Only the first object was tried. If that said nothing, versions were used.

**Fix.** Objects are tried until one can be read: each of the first 64, and then ever fewer.

**Test.** A case of `TestAnImportGivesUpVersionsOnlyIfItMayNotReadThem` in `storage/objstore/sockettest`.

**Cost.** A prefix in which nothing can be read is listed once more.
