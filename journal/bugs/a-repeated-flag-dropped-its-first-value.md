# A repeated flag dropped its first value

**Found by** an independent test of the clients.

**How it showed.** `find --name 'old-*' --name '*.bam'` printed files that fail the first condition.

**Cause.** A flag of one value keeps the last that it is given.

**Fix.** A second, different value is a mistake of usage, for every command that works on a tree. `serve` and `mount` keep the last, since their flags override those of a unit file or fstab.

**Test.** `find.txt`.
