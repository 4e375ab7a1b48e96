# Ctrl-C on `producer | coppice put - PATH` sometimes saved half a file

**How it showed.** In 10 of 400 interrupted pipelines, what had come so far was committed as a whole file.

**Cause.** The signal kills the producer, which closes the pipe. The command saw that end before it saw its own signal.

**Fix.** After the end of its input, the command waits 0.1 s for a signal, and saves nothing if one comes.
At first that held only for `-`, and `coppice put <(producer) PATH` still saved the half in 8 of 400. Now it holds for all that is not a regular file.

**What cannot be mended.** Nothing orders the end of a pipe and a signal, so a process that is held up for longer can still see them the wrong way round.
And a producer that fails by itself ends the pipe just as one that succeeds: only the shell knows its status. `put --help` says so, and what to do.

**Test.** `mirror.TestTheEndOfAStreamCountsOnlyIfNoInterruptFollowsAtOnce`, `TestAPipeThatIsGivenByNameEndsAtAnInterrupt`.

**Cost.** `put -` takes 0.1 s longer.
