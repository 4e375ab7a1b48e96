# A cache's writer lost the extension of its local name

**Found by** an independent attempt to break [the fix of shared copies](fsspec-cache-writes-into-its-shared-copy.md).

**How it showed.** With `same_names=True`, `numpy.save(file.name, ...)` wrote beside the local file, and an empty file replaced the tree's. After the close of an unpickled writer, the cache gave the old bytes.

**Cause.** That fix gave each writer's file a random name.

**Fix.** Each writer has a directory of its own, in which its file has the copy's name. A suffix would not fit on a name of 255 bytes. A writer that is killed or dropped leaves that directory in the cache.

**Test.** `test_a_caches_writer_keeps_the_name_of_its_copy`, `test_a_caches_writer_may_be_pickled`.
