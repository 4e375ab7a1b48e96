# A transaction of 3,400 files was refused

**Found by** an independent test of the clients.

**How it showed.** `fs.put` of 3,400 files, one to a directory, had over 10,000 operations. 5,000 small files with long paths had over 4 MiB.

**Cause.** Each file made its parents again, and only bodies counted towards the bytes that a transaction carries itself.

**Fix.** The bridge makes each directory once in a transaction, unless a step has taken it away, and it counts paths too.
A directory is still one operation, so 5,000 files in 5,001 new directories did not fit. A write may now have 10,000 `Mkdir`s besides its 10,000 operations; its bounds on bytes and on cost are as before.
To leave a directory to the `mkdir -p` of one beneath it was rejected, since that gives it another mode than its source's.

**Test.** `test_a_transaction_makes_each_directory_once`.
