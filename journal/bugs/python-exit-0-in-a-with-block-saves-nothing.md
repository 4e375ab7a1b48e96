# `sys.exit(0)` in a file's block dropped the file

**Found by** an independent test of the clients.

**How it showed.** `with fsspec.open(url, "w") as out: sys.exit(main(out))` exited with 0, and saved nothing.

**Cause.** The fix for blocks that raise took `SystemExit` for a failure, whatever its code.

**Fix.** `_errors.failed` decides for every wrapper. The codes 0 and `None` are a success. But many jobs call `sys.exit(0)` in their handler of `SIGTERM`, with half a file written.
A handler is told apart by its argument, which is the frame that it has interrupted. A transaction is still dropped by any exception, as those of databases are.

**Test.** `test_a_block_that_exits_saves_only_after_a_success`.

**Cost.** A handler that only sets a flag, after which the job exits with 0, saves what it has written.
