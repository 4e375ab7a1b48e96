# Writers that had each emptied a file were mixed, or left it unfinished

**Found by** the [exhaustive test](../every-short-story.md), the twins, and reading.

**How it showed.** One job's header, or its bytes in place of another's zeros, passed for whole with the rest of the other's output. A rank's part was whole nowhere, and no call failed.
A file stayed unfinished though every `close` had succeeded, and a `close` gave `EIO` for a file that its own mount had removed. A logger displaced what was appended after `copytruncate`.

**Cause.** Such writers shared the file until their bytes differed, and the last to save then won it back.

**Fix.** [The last to empty a file owns it](../last-to-empty.md).

**Tests.** `mount.TestTheLastToEmptyAFileOwnsIt`, `mount.TestStoriesThatHaveBrokenAPromise`, `mount.TestARewriteAfterAFailedCloseOnAnotherMountIsWhole`
and `twins.TestAFileThatTwoMountsWroteIsClosedWithoutAnErrorByTheOneThatRemovedIt`.
