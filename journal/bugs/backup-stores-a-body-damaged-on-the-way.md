# A backup to SeaweedFS stored a body that was damaged on the way

**Found by** an independent test against real stores.

**How it showed.** A gateway flipped a bit of an upload. The backup exited 0, and lacked the file.

**Cause.** SeaweedFS checks only `Content-MD5`. A PUT had that only after a probe, and only servers probe.

**Fix.** The default is reversed: every PUT has an MD5 until a probe has seen the store refuse a wrong body without one. That covers every command, and a server before its first probe.

**Test.** `TestAPutHasAnMD5UntilAProbeHasShownThatItNeedsNone`.

**Cost.** Commands hash what they store a second time.
