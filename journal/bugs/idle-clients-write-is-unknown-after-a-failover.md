# An idle client's write was "unknown" after any failover

**Found by** an independent test of 2802e2b1, of the core.

**How it showed.** `put - /out -- COMMAND` had waited ten minutes for its command, met a failover of a second, and exited 8 with nothing saved.
With no fault at all, an idle admin client of one server repeated `RenewToken` until its context ended.

**Cause.** A write names the newest version that its client has heard of, and only frames told of one. An idle session got none, so the version was older than the outcomes that servers remember.
After an attempt in doubt, such a write cannot be numbered again. A change of administration brought no frame either, so each try named the same version.

**Fix.** One place, `session.freshVersion`, gives that version to writes, tickets and changes. It pings first if no frame has come for 5 s. A server that has died in silence is then left before anything is in doubt.
A frame every minute from the server was not chosen: it does nothing for a client that was asleep, or whose server is dead.

**Cost.** One round trip more for the first write after 5 s of quiet.

**Tests.** `TestAnIdleClientsWriteNamesAFreshVersion`, `TestAnIdleClientsChangeAndTicketNameAFreshVersion`.
