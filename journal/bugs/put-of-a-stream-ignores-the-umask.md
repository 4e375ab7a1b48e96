# A stream's file ignored the umask

**Found by** an independent test of the clients.

**How it showed.** With umask 077, `put -`, `mkdir` and Python's writes made entries that all could read.

**Cause.** They sent an owner, and no mode.

**Fix.** If the umask keeps the group or others from reading, the mode follows it. Otherwise the directory decides as before, so a shared one stays shared.

**Test.** `test_what_has_no_local_source_gets_its_makers_owner_and_umask`, in `python/tests`.

**Cost.** None. Python's client goes by the umask that it was started with.
