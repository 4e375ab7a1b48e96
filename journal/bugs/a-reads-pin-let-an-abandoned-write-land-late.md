# A read's pin let a write that had been given up land after the next

**How it showed.** In one of 10,000 harsh schedules, seed 8606324, and in about 1 of 30 replays of that. A client gave a `put` up as unknown, made another write, and listed the directory without the file.
The file then came, one version later. No document rules that out, but the servers void such a write once a later one says that it is not awaited, and the check relies on that.

**Cause.** A write names only the lowest sequence that its client still awaits. [A read now pins sooner](a-read-expired-before-its-pin.md), and the pin and its drop go on after the read has ended.
They were the client's own writes, so one of them kept that sequence low, though the caller had nothing under way.

**Fix.** The pins of reads are sent under another client id, one for each connection.

**Test.** `client.TestAReadsPinDoesNotKeepAnAbandonedWriteAwaited`. The seed then passed 891 replays; before, 11 of 298 had failed.

**Cost.** One more client in the reply cache for each connection that pins. The renewals of a caller's own pins, write leases and claims are still its own writes.
