# A pause of the servers cut a shell's glob short

**Found by** an independent test of what the code assumes of other systems.

**How it showed.** In an outage of 3 s, a bash script with background jobs found no files, and showed no error.

**Cause.** Any signal ended a lookup after 1 s, here `SIGCHLD`. Linux does not restart the call, and bash takes `EINTR` for absence.

**Fix.** The mount reads the caller's pending signals in `/proc`, and heeds only those that end the program or ask it to stop. Waiting 30 s for all would only move the wrong answer to longer outages, and would make Ctrl-C take as long. It remains for callers that `/proc` hides.

**Test.** `TestOnlyASignalThatIsMeantToEndAProgramEndsItsLookup`, and the outside check's `waits`.

**Cost.** A handled `SIGINT` takes 5 s, and a handled `SIGALRM` no longer ends a lookup.
