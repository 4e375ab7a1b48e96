# UTF-16 text lacked its byte order mark

**Found by** an independent test of the clients.

**How it showed.** Text that was written as `utf-16` or `utf-32` could not be read back so.

**Cause.** CPython leaves the mark out on a file that does not seek.

**Fix.** The package writes it when it opens such a file.

**Test.** `test_text_has_one_byte_order_mark` in `python/tests/test_fsspec_calls.py`.

**Cost.** A file to which nothing is written has the mark too.

**Still open.** pandas opens the file as bytes and adds a wrapper of its own, so its UTF-16 has no mark (`pandas-utf-16-file-still-lacks-its-bom`). Calling the file seekable would mislead writers such as `zipfile`. Write through `simplecache::`.
