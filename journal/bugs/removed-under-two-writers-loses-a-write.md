# A file that was removed under two writers came back without one's bytes

**Found by** an independent review of open files.

**How it showed.** Two mounts wrote different parts of a file, which a third removed. Both wrote on and closed. No item had all the bytes, and the restored file was unfinished. A file that had been replaced, or was still empty, stayed unfinished too.

**Cause.** Each writer made its item from a private copy, in which the others were dead.

**Fix.** The content has one home, which keeps its writers' records and takes all their saves.

**Cost.** See [homes.md](../homes.md).

**Test.** `mount.TestStoriesThatHaveBrokenAPromise`, and the scenario of this name.
