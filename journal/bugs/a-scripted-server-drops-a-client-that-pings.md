# A test of pins failed now and then, because its server dropped the connection

**How it showed.** `client.TestAPinIsRenewedUntilItHasExpired` failed in 9 of 114 runs of its package: the last renewal arrived twice.

**Cause.** The scripted servers had gRPC's default policy on pings, which real servers do not have. So they dropped the connection after two minutes, just as that renewal was answered.
The client rightly sent it again, and the script, which keeps no outcomes, counted it twice.

**Fix.** The scripted servers have the real policy. No assertion or timing has changed.
