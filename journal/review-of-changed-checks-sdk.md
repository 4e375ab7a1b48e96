# An independent review of the changed checks: the SDK

| check | change | verdict |
|---|---|---|
| `TestAPinThatExpiredWhileItsClientWasAwayIsTakenAgain` | It is a case of `TestAPinThatHasLapsedIsTakenAgain`. | Stricter: the same steps, with open files and a change of token too. |
| three tests of a spool that refuses | Its path is no directory, where it was deleted. | As strict. Only the error's number differs. |
| `TestAConfinedTokenSeesAndChangesOnlyItsOwn` | Forks hold the locks that are never closed. | As strict. The locks are still there, and no assertion has changed. |
| `TestAnUploadsURLCannotReplaceAChunkOnAStoreThatTakesUnsignedHeaders` | The first probe fails. | Stricter. |
| the scripted server of `client` | It greets again when its history changes. | No assertion has changed. |

**The new tests fail without their mends.** 25 parts of mends were taken out, one at a time: of pins, the spool, kept saves, Python's blocks, appenders, `log`, the bound on a search, forgotten writes and the full spool.
24 were noticed. Nothing noticed a `Sync` that had nothing to send and so left an early save unfinished. `TestASyncFinishesWhatAnEarlySaveHasLeftUnfinished` now does.

**What broke,** on real processes: [a waiter for a removed lock file](bugs/a-waiter-for-a-removed-lock-file-lost-its-other-locks.md), and [the removal of a run with many locks](bugs/many-locks-kept-a-run-from-being-removed.md). Both are mended.

**What held.**

- `sync`, beside that of 2802e2b1: files that become links or directories, 6,000 replacements, four sources into one directory, and local extras with FIFOs, hard links and names that are not UTF-8.
- `sync` with a token that may not delete: files that grew, shrank, were emptied or got another mode. Each former file was in the trash.
- Restores above a quota that had been set, raised, cleared, moved or removed since.
- `log` of a file that went back and forth.

**Prices that showed.** Four syncs of one source into one directory at once all exited 5, and left it partly copied; before, all passed. `sync --delete` is refused for a minute after a move even if it has nothing to delete. Its help says both.
A restore can bring a directory back over its quota, if that directory was removed and made again.

**Only read,** and not attacked: the probe's gate on uploads, and the names of directories.
