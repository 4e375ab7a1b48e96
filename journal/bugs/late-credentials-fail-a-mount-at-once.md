# Credentials that were renewed late failed a read at once

**Found by** an independent test against real stores.

**How it showed.** The servers could not renew their credentials for 10 s, and a read on a mount gave `EIO`.

**Cause.** The failure to sign had no code, and so was internal.

**Fix.** It is "unavailable", for which clients wait.

**Test.** `TestCredentialsThatCannotBeRenewedAreWorthWaitingFor`.
