# A block that raised saved a zip archive with a part of its member

**Found by** an independent test of the clients.

**How it showed.** A `with` block raised while it wrote through `zip://`. The archive replaced the former one, and its checksums were right for the part.

**Cause.** A member's `close` finishes it however its block has ended, and fsspec closes the archive when that is collected.

**Fix.** A member is a file of ours (`_archives.Member`), so text, compression, `sys.exit` and pandas follow the usual rules. One that is discarded or dropped discards the archive. Later writes, the archive's `close` and its transaction then fail.
To leave just that member out of the archive's directory was rejected: its bytes have been sent, and a reader that streams the archive would find them.

**Test.** `test_a_block_that_raises_saves_no_archive`, `test_an_archive_that_has_lost_a_member_fails`.
