# `put` took a mix of a file that was rewritten with its mtime

**Found by** an independent test of the mends of copies and marks.

**How it showed.** `cp -p` over the source of a `put` gave a mix, with exit 0.

**Cause.** The ctime was not compared.

**Fix.** If the ctime has moved, the file is read again. So a `chmod` or a new link fails nothing.

**Test.** `TestOnlyOtherBytesFailASourceThatKeepsItsMtime`, in `internal/frontend/mirror`.

**Cost.** Every source is hashed in memory.
