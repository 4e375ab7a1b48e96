# An append of 1 MiB could be torn if the machine stalled

**How it showed.** On a stalled machine, `TestAnAppendOfAMebibyteArrivesWhole` failed with "a save could have ended 1048575 bytes into a write".

**Cause.** Linux sends such a write as two requests. Saves wait between them, but since a first part looks like a whole write of that length, they waited only for 5 s by the clock.
A mount that was paused, or a slow writer, outlasted that. The write of a mapped page also ended the wait.

**Fix.** The mount reads the length of the caller's `write` from `/proc`, as it did [for `O_SYNC`](a-synchronous-append-was-torn.md). If a second part is coming, saves wait for as long as the thread is in that write.
If none is, they do not wait. Where nothing can be seen, the mount counts 50 looks of 100 ms, so a pause of its own counts as one.

**Test.** `mount.TestSavesWaitForAsLongAsAThreadIsHalfwayThroughAnAppend` and `TestNoSaveWaitsForAnAppendThatOnlyLooksLikeAFirstPart`.

**Cost.** Two reads of `/proc` and one of the caller's memory for an append of within a page of 1 MiB. A writer that is held up between the parts holds up every save of its file.

**Left open.** If the mount may not trace the writer, and that alone stalls for 5 s between the parts, a save can still cut the write. No byte is lost.
`TestSavesWaitForAnUnseenThreadThatIsHalfwayThroughAnAppend` is expected to fail.

**Argued, not built.** With no bound, one whole write of that length would hold up others' `fsync` and `close` until its thread wrote again.
The count of a thread's writes in `/proc` needs fewer rights, but never moves for asynchronous I/O, which would then hang the same way.
