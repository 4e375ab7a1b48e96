# `sys.exit(0)` in a file's block dropped the file

**Found by** an independent test of the clients.

**How it showed.** `with fsspec.open(url, "w") as out: sys.exit(main(out))` exited with 0, and saved nothing.

**Cause.** The fix for blocks that raise took `SystemExit` for a failure, whatever its code.

**Fix.** The exit fails, and names the file (`_errors.fail_exit`). So does one that drops a transaction with steps. Two fixes that saved the file instead [let a part replace the whole](python-exit-0-saves-a-part.md).

**Test.** `test_an_exit_within_a_block_saves_nothing_and_fails` and `test_an_exit_succeeds_only_if_all_is_saved`.

**Cost.** Such a program must exit after its block, or close its file first.
