# `find` dropped a repeated condition

**Found by** an independent test of the clients.

**How it showed.** `find --name 'old-*' --name '*.bam'` printed files that fail the first condition.

**Cause.** A flag of one value keeps the last that it is given.

**Fix.** A second, different value for a condition of `find` is a mistake of usage. A first try refused that for nearly every flag, which would have broken wrappers and aliases that override a setting.

**Test.** `find.txt`.
