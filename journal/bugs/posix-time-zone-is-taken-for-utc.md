# A POSIX time zone was taken for UTC

**Found by** an independent test of the command line.

**How it showed.** With `TZ=JST-9`, `find --older` with the time of an hour ago listed a new file.

**Cause.** Go reads `TZ` only as the name of a file.

**Fix.** `api.LocalZone` wraps the rule in the format of such a file. The command prints times in that zone too.

**Test.** `api.TestATimeWithoutAZoneObeysAPOSIXRule`.

**Cost.** None.
