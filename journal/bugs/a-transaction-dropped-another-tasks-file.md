# A transaction dropped the file of another task of asyncio

**Found by** an independent attempt to break the mends.

**How it showed.** One task awaited within `with fs.transaction:`. Another, on the same loop, wrote a file and was told of no error. The transaction failed and took that file along, without a warning. So it did at 2802e2b1.

**Cause.** [Membership](an-fsspec-transaction-dropped-another-threads-file.md) took in all of the leader's thread. A loop's tasks share that, and fsspec gives them one file system object.

**Fix.** While the task that began a transaction lives, only it and the work that it hands on belong. Any other task's change fails with `EBUSY`.
Once that task has ended, the thread counts again, since a notebook may call `start_transaction` in one cell and write in the next.

**Cost.** A task that is older than the block can no longer write for it.

**Test.** `test_a_transaction_takes_no_change_of_an_unrelated_task`.
