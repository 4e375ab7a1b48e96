# The version that a transaction named lacked what it had just published

**How it showed.** `mv /staging/result /published/result; name release` succeeded beside a forced delete of `/published`, and the named version had no result.

**Cause.** The name was given to the whole commit, with the writes that followed the transaction in it.

**Fix.** A transaction that names or pins its own version closes its commit: see [exact-versions.md](../exact-versions.md).

**Test.** `commit.TestTheVersionThatATransactionNamesHoldsWhatItDid`.

**Cost.** A commit holds one such transaction at most. A write that only names or pins a version is not affected.
