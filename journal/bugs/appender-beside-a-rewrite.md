# An appender made an editor on its mount write into another's rewrite

**Found by** the exhaustive test of one file.

**How it showed.** One program edited a file and another on the same mount appended to it. After a rewrite elsewhere, the append went on to the new content, and so did the next edit.

**Cause.** Both share one handle. That remembered its former content only if it had made or emptied the file, and only if the new one had bytes.

**Fix.** It remembers any content that it has edited. The editor's next write wins that back, unless it has taken a lock since.

**Cost.** None.

**Test.** `mount.TestStoriesThatHaveBrokenAPromise`.
