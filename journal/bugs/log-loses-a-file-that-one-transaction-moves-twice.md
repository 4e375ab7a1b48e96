# `log` lost a file that one transaction moved twice

**Found by** an independent check of a record of clients' requests.

**How it showed.** A file was moved into a directory, and that was renamed, in one transaction. The log of its new path had none of its past.

**Cause.** A move of a directory above a path counted only if some version showed the path. And a trail went on at the next version, and so missed the rest of the transaction.

**Fix.** A trail goes on from the move's place in its version, and heeds every move there.

**Test.** `TestALogFollowsAFileThatOneTransactionMovesSeveralTimes`.

**Cost.** None.
