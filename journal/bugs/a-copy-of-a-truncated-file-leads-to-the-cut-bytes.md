# The reader of a truncated file's copy was sent the bytes that were cut off

**Found by** an independent test of [the fix for copied ranges](reader-fetches-another-files-bytes.md).

**How it showed.** A secret file was truncated, and copied to a public directory. A token that could read only the copy received up to 64 KiB of what had been cut off.
So it did after an overwrite and a move, and with a `FileRange` that a program had built by hand.

**Cause.** A chunk has one hash for each 64 KiB, so servers signed URLs for whole pieces, whatever part of one the file had.

**Fix.** The rule is now in the one place that signs reads, `Server.parts`. For a piece that an extent's end cuts, the reader gets a grant for just its own bytes, and no URL.
A server fetches the piece, checks it, and sends those bytes (`handover/cut.go`). The grant names the server that holds the chunk's copy, so a fresh file is read while the store hides it.
The server makes one attempt, and the client's usual loop decides how long to wait for a hidden chunk, and when to call one damaged. A token that may read `/` has nothing kept from it, and reads as before.

**Rejected.**
- To rewrite the piece at each truncation or copy. A clone of a directory cannot visit its files, and what is stored already would go on leaking.
- To sign the exact range. The reader could not check it.
- To put the bytes into the answer of `Read`. An open would then wait for a hidden chunk, and fail for damage that it never reads.

**Test.** `clustertest.TestAReaderIsSentNoBytesFromBesideItsFile` and `TestDamageInACutPieceFailsOnlyTheReadsOfIt`.

**Cost.** For such a token, each cut end is a call to a server, and is not kept in the client's disk cache. A file that is overwritten in small blocks all over is read mostly through the servers,
which keep 16 MiB of pieces for that. An older client follows the grant too, but only to a server that it knows by that address.
Readers still get the hashes of a chunk's other pieces, which they need to check its index.
