# A lookup that waited for a save could not be killed

**How it showed.** With the store out, `stat` of a file that was being saved here and had changed elsewhere survived `SIGKILL` until `--timeout`.

**Cause.** The lookup waited for the node's mutex, which the save held, without watching its caller.

**Fix.** `lockWithin` gives that wait up when the lookup's context ends.

**Test.** `TestALookupThatWaitsForASaveCanBeKilled`.

**Cost.** None.
