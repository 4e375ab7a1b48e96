# One unreadable object made an import drop every object's version

**Found by** an independent test of the operator's tools.

**How it showed.** The store answered 404 once, for the first object. The import exited 0, and a later overwrite spoiled a file of a named version.

**Cause.** `useVersions` took any failure to read that object for a lack of the right to read versions.

**Fix.** It gives up versions only if, 20 times running, the object can be read without its version and not with it.

**Test.** `TestAnImportGivesUpVersionsOnlyIfItMayNotReadThem`.
