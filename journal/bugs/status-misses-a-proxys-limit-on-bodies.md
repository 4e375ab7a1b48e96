# `status` missed a proxy's limit on bodies

**Found by** an independent test of [the check in `init`](proxys-limit-on-bodies-goes-unseen.md).

**How it showed.** A proxy was given a limit of 1 MiB after `init`. No large file could be stored, and `status` said "All is well".

**Cause.** Clients upload chunks by themselves, and the servers' routine probes are small.

**Fix.** A client whose chunk is refused says so. That server then probes the store at once, with an object of a chunk's size too, and each minute for as long as it is refused.
`status` gives the server's own result, so a client can neither raise a false alarm nor cause more than one large PUT a minute.

**Test.** `TestStatusTellsOfALimitOnBodiesThatAnUploadHasMet` in `server`.

**Cost.** One more request after an upload has failed. Clients of earlier releases do not report.
