# An item of the trash that was built over a live writer's part passed for whole

**How it showed.** Two had a file open. One's save was overtaken, or had over 24,000 edits after a removal. Its item had the other's part, and was whole.

**Cause.** In those two cases the handle builds the item itself, and it counted only dead writers. An entry does not tell a client whether the live one is itself. It also ignored `Partial`.

**Fix.** The patch names the sender's writer, and the committer looks for any other in the start. Its answer carries that through the drafts.

**Test.** `TestAnItemThatIsBuiltOverALiveWritersPartIsNotWhole`.

**Cost.** Two fields of the protocol.
