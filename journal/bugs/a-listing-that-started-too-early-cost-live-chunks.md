# A listing that started too early cost live chunks

**How it showed.** A store, or a gateway in front of it, ignored `start-after`. A routine collection deleted the chunks of live files that were older than its generation.

**Cause.** The sweep took every listed chunk to be within the window of its marks. It checked the end of that window, and left the start to the store.

**Fix.** It skips the keys before the window.

**Test.** `gc.TestAListingThatStartsTooEarlyCostsNoChunk`.

**Cost.** Nothing. On such a store each listing still reads all the older keys.
