# Other loops swallowed an arrival

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** A loop took a result if its first name was a file, if it had two commands for each directory, or if it went through `read` or `sh -c`.

**Cause.** Each was a special case that had been added against a false refusal.

**Fix.** The special cases are gone. A second listing of a directory passes only what has arrived since the first. An outage no longer counts as a loop's pause.

**Test.** `mount.TestADeleteThatIsUnderWayLeavesWhatIsMovedIn` and `sweep.TestStories`.

**Cost.** `rm *.log` begins a sweep too. The case "old logs", which had a file moved in from outside, now has a save by a rename.
