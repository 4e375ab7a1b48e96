# A directory that cannot be a key was listed as empty

A prefix that is not UTF-8, or is over 1,024 bytes, gave an empty page, so `rclone copy` exited 0 without those files.

**Cause.** A prefix was checked as a key is, and one that failed was taken to match nothing.

**Fix.** Any prefix that is a path is listed, and the tool then meets an error for each file that it cannot fetch. A client that asks for no encoding sends the name back with U+FFFD in it.
Such a prefix is refused if no directory has that name.

**Test.** `TestADirectoryThatCannotBeAKeyIsNotListedAsEmpty`.
