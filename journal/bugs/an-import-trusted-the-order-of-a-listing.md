# An import trusted the order of a listing

**How it showed.** A listing whose keys were out of order crashed the server, or failed the import with "already exists". A key that started with the byte 0xff was left out, unnamed, and the import succeeded.

**Cause.** Pieces are cut by binary search, and the last span ends at that byte. S3 lists UTF-8 keys in order, but not every store that speaks its protocol does.

**Fix.** An import stops at such a key, and names it. Other keys that are not UTF-8 are imported, as before.

**Test.** `ingest.TestAListingThatAnImportCannotFollowIsRefused` and `TestKeysThatAreNotUTF8AreImported`.

**Cost.** A store that lists in the order of a directory walk is refused where that differs from the order of bytes, though some such imports came out right.

**Limits.** A span stops reading at the first key beyond it. So a lone misplaced key is not seen if it comes just after the end of the span that it belongs to.
