# An open file was read on in a tree that had gone back

**How it showed.** With staged servers. A tree that is restored from a backup, or recovered with a loss, uses version numbers again. A client that had not been restarted
went on reading an open file there, and was given the rest of an older file at that path.

**Cause.** Only the number of the version, or stamps that were no later, stood for the file.

**Fix.** Each answer must have the stamps, size and time of the file that was opened. Otherwise the read fails as expired.

**Test.** `client.TestAnOpenFileIsNotReadFromAnotherWithItsVersionsNumber`.

**Cost.** None. Clients must still be restarted after a restore, since they rely on version numbers in other ways.
