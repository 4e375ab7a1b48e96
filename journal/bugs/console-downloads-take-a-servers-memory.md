# Stalled downloads from the console took a server's memory

A read-only token signed in again and again, and stalled a download each time. After 23 of a 48 MiB file, the server held 1 GiB.

**Cause.** Each session had a budget of its own to read ahead with, and a download had no deadline, so it kept that after its session had been pushed out.

**Fix.** All sessions share one budget of 64 MiB, and a download holds only 32 KiB outside it. Each write to a browser has a deadline, and a download ends with its token or its session.
A token may have 32 requests under way,
whatever sessions they came from. The treemap keeps only the entries that it will draw, where it held 20,000 with their attributes.

**Tests.** `TestStalledDownloadsFromTheConsoleCannotTakeAServersMemory`, `TestATokensRequestsAreBoundedAcrossItsSessions`, `TestADownloadEndsWithItsToken`.

**Cost.** Downloads from the console read less far ahead.
