# A background writer was killed while the command ran, and its part passed for whole

**Found by** an independent test of the fixes to tasks.

**How it showed.** An orphan with its output open met SIGKILL before the command ended. The task exited 0. That broke P94 and P37.

**Cause.** Every early SIGKILL was taken for the command's own.

**Fix.** It fails the task if that orphan, or a descendant, had been seen with a file of the task open for writing. Counting every early SIGKILL was rejected, since `timeout -s KILL` leaves such orphans.

**Test.** `workspace.TestAWriterThatIsKilledWhileTheCommandRunsFailsTheTask`.

**Cost.** A script that stops such an orphan with `kill -9` fails too. One that dies within a tenth of a second of its first open is missed.
