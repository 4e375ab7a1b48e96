# An fsspec transaction dropped another thread's file in silence

**Found by** an independent test of the clients.

**How it showed.** Two threads shared one file system object. One closed a file while the other was in `with fs.transaction:`, which then failed. The file was gone, and nobody was told.

**Cause.** In fsspec a transaction belongs to the object. The threads of pyarrow, zarr and dask must join it, and they make the same calls as an unrelated thread.

**Fix.** None is known, so the bug is open. A transaction that fails now warns, and names what other threads had given it; the guide states the rule. To save those files would break the transaction for every pool, and to refuse them would break pyarrow. A thread's age does not tell the two apart, since pools outlive transactions.

**Test.** `test_a_failed_transaction_names_what_other_threads_gave_it`. The scenario `an-fsspec-transaction-takes-another-threads-file` is marked as expected to fail.
