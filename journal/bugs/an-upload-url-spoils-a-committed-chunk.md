# On Ceph, an upload's URL can spoil a committed chunk

**How it showed.** A write-only token sent its URL again with unsigned SSE-C headers. Ceph 16.2.15 stored the chunk anew under the writer's key, and
the file could not be read, in a named version too.

**Cause.** The signature fixes the content, so replacing was taken to be harmless. On a store that takes unsigned headers it is not.

**Fix.** A server that finds such a store also tries `If-None-Match: *`, and if the store heeds it, signs it into every upload. The SDK takes the 412
of a repeated attempt for stored. Uploads wait for a server's first try. Signing it everywhere was weighed: we ask no store for conditional writes,
and one that refuses the header would take no upload. What is left cannot be mended by a signature, which binds only the headers that it names: a
writer can still spoil a chunk as it first stores it, as it can by never storing it, and a store that ignores the condition too has no defence.

**Test.** `TestAnUploadsURLCannotReplaceAChunkOnAStoreThatTakesUnsignedHeaders`.

**Cost.** A server's first upload waits for one more request to the store. On such a store, a chunk may be acknowledged by a 412 instead of a 200.
