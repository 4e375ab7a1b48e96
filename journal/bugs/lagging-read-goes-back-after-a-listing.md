# A lagging read went back after a refused listing

**Found by** an independent test of the core.

**How it showed.** A listing said that a directory was gone. After a move to a server that was behind, the same client's lagging `Stat` showed it.

**Cause.** The refusal of a stream had no version, and neither had an empty stream. `AwaitStored` did not note its version either.

**Fix.** Every stream ends with a trailer that has the server's version. A client notes it if there was no message.

**Test.** `TestAStreamThatIsRefusedOrEmptyTellsItsVersion`.

**Cost.** About 30 bytes for each stream.
