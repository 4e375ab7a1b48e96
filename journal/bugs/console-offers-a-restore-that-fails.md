# The console offered a restore that could not work

For a file of a deleted run it said what would come back, and its button then gave 404.

**Cause.** Nothing made the file's parents.

**Fix.** The restore makes them in the same transaction, and the page says so.

**Tests.** `TestARestoreThatIsOfferedWorksWithoutTheParent`, and in Chromium `TestBrowserWithAProjectsToken`.
