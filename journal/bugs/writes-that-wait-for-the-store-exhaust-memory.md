# Writes that wait for the store exhaust the committer's memory

**How it showed.** By reading, and then in a test: forty writes of 80 KiB held 391 MiB, and more would have held more.

**Cause.** A write that needs a cold block is set aside, and rehearsed beside the batch loop. If its first operation is the cold one, it has cost its batch nothing.
But its rehearsal copies all its paths, and keeps the copies while it waits. Up to 16,384 ran at once, each with the whole limit of one write.

**Fix.** Rehearsals come in five classes by their limit of work, and the costlier the class, the fewer run at once. One that passes its limit starts again in the next class.

**Test.** `TestWritesThatWaitForTheStoreHoldBoundedMemory` in `engine/commit`.

**Cost.** At most four transactions of over 4,096 operations fetch cold blocks at a time, and one token's can keep another's waiting.
