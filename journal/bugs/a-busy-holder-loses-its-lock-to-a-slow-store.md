# A busy holder lost its lock to a slow store

**Found by** an independent test of the SDK's locks.

**How it showed.** A client made 400 puts while the store took 14 s for each commit. Its lock went to a rival.

**Cause.** Renewals waited for room in the session, behind the writes.

**Fix.** Renewals and polls go to the head of the queue, and a client that has had a lease keeps 256 of its 4,096 slots for them. Knocks would last only a minute, and do not pass every proxy.

**Test.** `TestRenewalsPassWritesThatWaitForRoom`.

**Cost.** Such a client has 6% less room for other requests.
