# `discard` gave up writes to a block that had come back

**How it showed.** A server had started without [a damaged block that the tail changes](a-damaged-block-that-the-tail-changes-stops-a-start.md).
The block was put back, and a `discard` came within 5 s. It gave up all that the block held, and the writes to it, though nothing was damaged. They were then only in the trash.

**Cause.** It used the version that the server had when it began. What is unknown there was found by a replay up to 5 s before, and the discard might then wait 30 s for a missing pack.
It asked the store again for missing packs, but not for damaged blocks, and it did not ask the other servers again for either.

**Fix.** If it would give up anything from such a version, it replays the newest tail again after its waits, and judges that.

**Test.** `TestDiscardDoesNotGiveUpWritesToABlockThatHasBeenPutBack` in `cli`.

**Cost.** Such a discard replays the tail once, and reads the directory twice.
