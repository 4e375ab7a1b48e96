# A pin or write lease stopped being renewed after one refusal

**How it showed.** It was found by reading. One renewal that failed with an error that is not transient let the lease expire under its user.

**Cause.** The renewing loop took every such error for the loss of the lease.

**Fix.** It stops only at `ErrExpired`, or when it is told to.

**Test.** `client.TestAPinIsRenewedUntilItHasExpired`.

**Cost.** A client whose token has been revoked goes on trying, twice a minute for each pin.
