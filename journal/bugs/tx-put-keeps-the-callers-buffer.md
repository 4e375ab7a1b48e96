# `Tx.Put` kept its caller's buffer

**Found by** an independent test of the Go SDK.

**How it showed.** Files that were put from a `bufio.Scanner` had other lines' bytes.

**Cause.** The operation pointed to the caller's bytes, attributes and mode until the commit.

**Fix.** `Tx.Add`, which every method ends in, copies the operation.

**Test.** `TestATransactionKeepsNoneOfItsCallersMemory`, in `client/clustertest`.

**Cost.** One copy of each operation, of at most 64 KiB for a put.
