# A dead holder's many locks outlasted it

**Found by** an independent test of mounts.

**How it showed.** The last of a killed mount's 3,000 locks was free after over 30 s, and not after 8.

**Cause.** One end of a lease frees 64 claims, and the committer sent one every half second.

**Fix.** It sends as many ends as the lease needs in the same tick, up to 256 more for all leases together. Each lease's first end goes before those.

**Test.** `TestASilentHolderLosesThousandsOfLocksAsSoonAsOne`.

**Cost.** A tick may free 16,384 more claims. Each write keeps its limit of work.
