# A busy thread held up the saves of a file

**How it showed.** In a review, and then in a staged test. Linux ends an append after its first part if the rest of the buffer is unmapped meanwhile.
If the thread then computed without ever sleeping, the file was not saved any more, and another's `fsync` or `close` of it hung.

**Cause.** Saves [wait for the second part](a-save-came-between-the-parts-of-an-append.md) while the thread's registers are those of the write. `/proc` shows no registers
of a thread that is running, and that had to count as being in the write.

**Fix.** The mount also notes how many writes the thread has returned from (`syscw` in `/proc`). Once that count has moved, the write is over, and the wait runs out in 5 s.

**Test.** `mount.TestSavesGoOnOnceAThreadHasLeftItsAppendThoughItNeverSleeps`.

**Cost.** One more read of `/proc` for an append that comes in two parts. A kernel built without `CONFIG_TASK_IO_ACCOUNTING` has no such count, and behaves as before.
