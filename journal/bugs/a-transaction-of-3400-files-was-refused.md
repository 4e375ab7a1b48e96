# A transaction of 3,400 files was refused

**Found by** an independent test of the clients.

**How it showed.** `fs.put` of 3,400 files, one to a directory, had over 10,000 operations. 5,000 small files with long paths had over 4 MiB.

**Cause.** Each file made its parents again, and only bodies counted towards the bytes that a transaction carries itself.

**Fix.** The bridge makes each directory once in a transaction, unless a step has taken it away, and it counts paths too. A directory is still one operation, so 5,000 files in 5,001 new directories do not fit.

**Test.** `test_a_transaction_makes_each_directory_once`.
