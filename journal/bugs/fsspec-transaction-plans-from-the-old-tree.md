# An fsspec transaction ignored its own earlier steps

**Found by** an independent test of the Python package.

**How it showed.** In a transaction, `mv(current, old)` and `mv(new, current)` gave `current/new`. A copy left out a file that the transaction had written.

**Cause.** Whether a destination is a directory, and what a source holds, were asked of the committed tree.

**Fix.** A transaction keeps an outline of its steps (`_draft.py`), and each change is planned from that, laid over the committed tree.

**What lost.** To refuse any call that touches an earlier step's path would refuse the swap that transactions are for. To plan in the Go SDK would mean writing fsspec's rules for patterns and slashes again there. Neither was built.

**Test.** `test_a_transaction_plans_from_its_own_steps` and `test_random_calls_act_as_on_a_local_disk`, in `python/tests`.

**Cost.** A node in memory for each path that a transaction names. Reads still show the committed tree.
