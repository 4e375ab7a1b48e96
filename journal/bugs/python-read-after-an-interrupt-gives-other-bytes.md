# After an interrupt, Python's reads gave other bytes

**Found by** an independent test of the Python package.

**How it showed.** After one of some hundreds of interrupts, each read of an open file gave what the read before had asked for.

**Cause.** An interrupt between a request and the wait for its answer left that answer in the channel. One within a write could have the buffer sent twice.

**Fix.** A channel is out of step from before a frame until its answer is read, and is never used again if it was left so. A reader opens another. A write or a step that is cut short fails its file or transaction.

**Test.** `test_reads_are_right_after_an_interrupt_at_any_line` and `test_an_interrupted_write_is_never_saved_twice`, in `python/tests`.

**Cost.** Text is passed to the buffer at each write.
