# Busy appenders starved the replacement of their file

**How it showed.** While 100 clients appended to a file, `put --replace --force` of it timed out after 30 s.

**Cause.** The replacement was put off to protect the saves of its batch, and in the next batch new saves came before it again.

**Fix.** Writes that have waited go first, oldest first: see [exact-versions.md](../exact-versions.md), which also gives the cost.

**Test.** `commit.TestSavesDoNotStarveAWriteThatDisplacesTheirFiles` and `TestAFileThatAHundredClientsAppendToIsReplacedWithinAFewCommits`.
