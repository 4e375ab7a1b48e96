# `put` of a command that printed nothing emptied a file

**Found by** an independent test of the clients, as a lead.

**How it showed.** `put --replace - PATH -- true` emptied the file without `--empty`.

**Cause.** Only standard input and pipes had the check.

**Fix.** All streams share it.

**Test.** `consent.txt`.
