# An instrument's `sync` stopped at a file that had grown

**Found by** an independent test of 2802e2b1, of a lab's use of tasks.

**How it showed.** With the manual's token for a sequencer, which has no `delete` right, every `sync` exited 9 once a file had grown. Later files never arrived.

**Cause.** A changed file was sent as a put that replaces, which takes that right.

**Fix.** Such a token overwrites the file in place, in one write, as the right to write allows. The former bytes go to the trash. Giving the manual's token the right would have let a broken instrument empty its directory.

**Test.** `TestASyncWithoutTheRightToDeleteOverwritesAFileThatGrew`.
