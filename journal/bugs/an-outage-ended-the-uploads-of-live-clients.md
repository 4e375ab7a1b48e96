# An outage ended the uploads of live clients

**How it showed.** After the store had been down for 135 s, a collection made `coppice put -` fail as expired. Its input was lost.

**Cause.** A write lease ran by the clock, also while nobody could commit its renewal.

**Fix.** The committer adds up such time in the catalog, and leases do not count it: see [downtime.md](../downtime.md).

**Test.** `TestNoLeaseRunsWhileNobodyCanRenewIt`, in `internal/maintenance/gc`.
