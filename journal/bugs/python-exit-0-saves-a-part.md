# `sys.exit(0)` in a file's block saved a part

**Found by** an independent test of the fixes to Python.

**How it showed.** Within a file's block, a function set a handler of `SIGTERM` that calls `sys.exit(0)`, and put the former one back in its `finally`. After the signal, half a file replaced the whole.

**Cause.** [An earlier fix](python-exit-0-in-a-with-block-saves-nothing.md) saved the file at an exit with 0, unless it guessed that a signal had led there.

| the guess | what it missed |
|---|---|
| A frame of the traceback has a handler's arguments. | `del signum, frame`, asyncio's handlers, and any that only sets a flag |
| The program handles some signal at the open or at the end. | A handler that comes and goes in between, and `except KeyboardInterrupt: sys.exit(0)` |
| Watch every call of `signal.signal`. Not built. | It patches the standard library, and still misses a block that gives up by itself. |

**Fix.** There is no guess. A block that raises saves nothing, as the manual has always said, and the exit becomes a failure.

**Test.** `test_an_exit_within_a_block_saves_nothing_and_fails`.
