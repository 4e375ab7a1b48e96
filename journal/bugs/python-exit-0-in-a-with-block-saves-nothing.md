# `sys.exit(0)` in a file's block dropped the file

**Found by** an independent test of the clients.

**How it showed.** `with fsspec.open(url, "w") as out: sys.exit(main(out))` exited with 0, and saved nothing.

**Cause.** The fix for blocks that raise took `SystemExit` for a failure, whatever its code.

**Fix.** `_errors.failed` decides for every wrapper. The codes 0 and `None` are a success. But many jobs call `sys.exit(0)` in their handler of `SIGTERM`, with half a file written.
The first fix told a handler by its argument, the interrupted frame. An independent test showed that this missed `del signum, frame`, asyncio's handlers, and any that only sets a flag, so a part replaced the whole.
An exit after a flag cannot be told from a plain one. So the block saves only if the program handles no signal at all, at the open or at the end, and the exit has not come through an event loop. Otherwise it warns. A forked child's exit saves nothing.
A transaction is still dropped by any exception, as those of databases are.

**Test.** `test_a_block_that_exits_saves_only_after_a_success` and `test_a_forked_child_may_exit_within_its_parents_block`.

**Cost.** A program that handles a signal must close its file before it exits. A handler that is both set and removed within the block goes unseen.
