# Locks whose holders write by path

**The problem.** [Two SDK clients held one lock](bugs/an-sdk-lock-was-held-twice-after-an-undelete.md) once its file had been removed and had come back. The stored format was not to change.

| option | why it lost or won |
|---|---|
| Link the removed file's locks back when its item is restored. | No holder would fail. But a file also comes back from a version, as part of an item, as a later item, or by a plain put. Mounts move their own locks, too. |
| Have each write name its client's locks, and check that they are in the tree. | Every write would read several rows for each lock. A holder that removes its own lock file could not be told apart. |
| **End the holder's lease in the commit that takes the file away.** | It covers every route, and nothing is added to other writes. |

A mount must not be fenced so. The SDK therefore sets the top bit of its claim's number, which the client chooses and the catalog already stores. An old server ignores that, and an old client is not protected.

**Cost.** A holder loses all its locks if another client removes one of their files. A removal reads a few rows for each locked file beneath it. At first that counted in full, and [40,000 were too many](bugs/many-locks-kept-a-run-from-being-removed.md). Waiters were fenced too, [which was needless](bugs/a-waiter-for-a-removed-lock-file-lost-its-other-locks.md).
