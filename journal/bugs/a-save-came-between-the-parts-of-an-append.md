# A save came between the two parts of an append

**How it showed.** A `write` of 1 MiB with `O_APPEND`, from a buffer that starts 100 bytes into a page, succeeded. The file had its first 1,048,476 bytes, then another mount's appends, and then its last 100.
The outside check's `split-appends` saw it in three of six pauses of the mount, of 6 or 10 s, between the write's two requests. It also saw it with no pause, when the buffer's last page took 8 s to read. No byte was lost.
On a stalled machine, `TestAnAppendOfAMebibyteArrivesWhole` failed the same way.

**Cause.** Linux sends such a write as two requests, and the mount holds saves back between them (`splitAppend` in `mount/write.go`). Four kinds of save got past that.

1. The hold ended after 5 s by the clock, since a whole write of that length looks like a first part. The write of a mapped page also ended it.
2. A Writer saves by itself before a change if it has 16,000 ranges, or if the change reaches appended bytes, as a mapped page's can. It knew of no hold.
3. A save by the appender's own thread ends the hold. A thread outside the mount's namespace has the number 0, and so had the timer's save.
4. An open with `O_TRUNC` did not wait, and Linux takes no lock for it. The emptied file then began with the write's last 100 bytes.

**Fix.**

1. The mount reads the length of the caller's `write` from `/proc`, as it did [for `O_SYNC`](a-synchronous-append-was-torn.md). If a second part is coming, saves wait for as long as the thread is in that write.
   If none is, they do not wait. Where nothing can be seen, the mount counts 50 looks of 100 ms, so a pause of its own counts as one.
2. A Writer asks whether its caller is `Halfway`, and then does not save by itself. A mapped page changes the appended bytes where they lie.
   A save in doubt needs no such rule: the first part settles it or fails, and no other begins during the hold.
3. The number 0 ends no hold.
4. Such an open waits as a save does.

**Test.** Those of `mount/split_append_test.go`. A test with a page that took 7 s to read passed after the first fix, and was dropped for a staged one: `split-appends` still has that case.
That scenario now passes with seed 7104, which showed the bug, and with 7219. But the look at the caller's memory now waits for its slow page before the first part is taken, so only the staged tests are sure to stall inside the hold.

**Cost.** Two reads of `/proc` and one of the caller's memory for an append of within a page of 1 MiB. A writer that is held up between the parts holds up every save of its file, and every open that empties it.
If Linux ends the write early all the same, as when the buffer is unmapped meanwhile, that lasts until the file is next written, or the thread closes it or [has been seen outside the write](a-busy-thread-held-up-saves.md) 50 times.
A thread outside the mount's namespace waits 5 s to sync or close after an append that only looks like a first part.

**Left open.** If the mount may not trace the writer, and that alone stalls for 5 s between the parts, a save can still cut the write. No byte is lost.
`TestSavesWaitForAnUnseenThreadThatIsHalfwayThroughAnAppend` is expected to fail.
A save must fit in one write, so a Writer also saves if mapped pages bring it to 20,000 ranges between the parts, which takes 4,000 scattered pages or more.
`TestThousandsOfMappedPagesBetweenThePartsOfAnAppendDoNotCutIt` is expected to fail.

**Argued, not built.** With no bound, one whole write of that length would hold up others' `fsync` and `close` until its thread wrote again.
The count of a thread's writes in `/proc` needs fewer rights, but never moves for asynchronous I/O, which would then hang the same way.
A mapped page cannot wait for the second part, since the mount waits for such pages when it drops them from the kernel's cache.
