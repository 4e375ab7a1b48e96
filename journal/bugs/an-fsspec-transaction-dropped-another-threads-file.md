# An fsspec transaction dropped another thread's file in silence

**Found by** an independent test of the clients.

**How it showed.** Two threads shared one file system object. One closed a file while the other was in `with fs.transaction:`, which then failed. The file was gone, and nobody was told.

**Cause.** In fsspec a transaction belongs to the object. The threads of pyarrow, zarr and dask must join it, and they make the same calls as an unrelated thread.

**Fix.** Membership follows the work: a thread that a member starts, a job that it gives to a pool, and a coroutine that it schedules. Any other thread's change fails with `EBUSY`.
The first transaction of a process wraps `Thread.start` and the methods of the two standard thread pools for that.

| option | verdict |
|---|---|
| Go by a thread's age. | Pools outlive transactions. |
| Save a stranger's file by itself. | An older worker that the block feeds through a queue looks the same, and would publish a part of the transaction in silence. |
| Have it wait for the transaction's end. | The block may be waiting for that thread. |
| **Refuse it.** | Chosen. Both kinds of program are told. The price is that both used to work, if the transaction was committed. |

A wrapper's `start_transaction` had called fsspec's own method on the tree's file system, which drops a transaction that is under way. It now calls ours.

**Left.** A thread that `threading` has not started, as in pyarrow's `write_dataset`, does not show whose work it does. It joins, and a transaction that fails warns of its files.

**Tests.** `test_a_transaction_takes_the_work_that_it_hands_on_and_no_other`, and `test_the_threads_of_libraries_join_a_transaction`. The scenario `an-fsspec-transaction-takes-a-native-threads-file` is marked as expected to fail.
