# A change of token ended pins for good

**Found by** an independent test of 2802e2b1, on collection.

**How it showed.** After the documented change of a secret, `mount --at` and an open file lost their versions once the history had passed them.

**Cause.** A pin that ended soon after a renewal counted as dropped by an operator. A pin that was refused was never asked for again, which also left `mount --at` without one if it had started before an upgrade.

**Fix.** A pin is taken again if the token has changed since it was taken. Only `EXPIRED` and `INVALID` end the attempts.

**Test.** `TestAPinThatHasLapsedIsTakenAgain`, `TestAPinThatWasRefusedIsAskedForAgain`.

**What is left.** A revocation ends a token's leases at once, as promised. A version that is older than the history, and that only such a pin kept, cannot be pinned again, and its reader is told so. A token that expires leaves its pins for the next to take over.
