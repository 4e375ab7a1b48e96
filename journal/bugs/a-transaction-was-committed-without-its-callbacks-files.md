# A transaction was committed without its callbacks' files

**Found by** an independent attempt to break the mends.

**How it showed.** Within `with fs.transaction:`, a program gave work to an older pool, and saved each result in `add_done_callback`. The transaction was committed without those files, and Python only logged an `EBUSY`.
With `apply_async(callback=...)` of `multiprocessing` it hung instead. Both worked at 2802e2b1.

**Cause.** [Membership](an-fsspec-transaction-dropped-another-threads-file.md) was handed on with a job, but not with its callback, which the pool's own thread calls.

**Fix.** It is handed on with callbacks too, also those of pools of processes.

**Left.** An older thread that the block feeds through a queue gets `EBUSY`, by design. So does a generator that writes while an older pool's `imap` draws from it, and a job that is given to a `submit` which was bound before the process's first transaction.

**Test.** `test_a_transaction_takes_the_callbacks_that_it_gives_to_older_pools`.
