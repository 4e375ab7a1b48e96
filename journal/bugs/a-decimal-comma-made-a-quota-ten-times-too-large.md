# A decimal comma made a quota ten times too large

**How it showed.** `coppice quota set --bytes 1,5GB` set 15 GB.

**Cause.** The library that reads sizes takes every comma for a separator of thousands.

**Fix.** A size with a comma is refused.

**Test.** `quota.txt` in `cli`.

**Cost.** `1,000GB` is refused too.
