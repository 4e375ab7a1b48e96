# A close without an answer left no note of its finish

**Symptom.** A mount lost its lease, and a `close` then timed out although every byte had been saved. If the mount was killed before it was in reach again, the file stayed unfinished until `coppice finish`.
The shortest story is `a hold; a1 open; a away back away; a1 close; a kill`.

**Cause.** Such a close sends a save that only makes its writer live again. That save was left in doubt, and the RELEASE noted a finish for the next mount only if nothing was in doubt.
A lost lock had hidden this, since its fence refused the save outright. Once locks could be resumed, the save was sent.

**Fix.** A save in doubt that only names its writer does not prevent the note. The note has a higher number, so it is no repeat of that save.

**The oracle** had for a while excused any kill after a failed close. That excuse is gone, and two others are narrower.
An abandoned content is excused only after a restore. A lock's holder that stays in the trash excuses only its own mount's bytes.
