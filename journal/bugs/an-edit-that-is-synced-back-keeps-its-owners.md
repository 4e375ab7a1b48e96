# `sync` made an edited file private, or the caller's

**Found by** independent tests of the fixes to `sync`, which had brought it in.

**How it showed.** A directory was fetched, edited and synced back. From a directory of `mktemp`, under the umask 077, or as root, files became 0600 or the caller's.

**Cause.** Modes and owners cannot tell such a copy from [a file that was made private](sync-publishes-a-private-file.md). Each earlier mend guessed, for one more case.

**Fix.** A fetch remembers a hash of each entry's owner, group and rights on both sides. While they are unchanged, a sync into the tree sets none of them.
The record goes by the local directory's inode and time of birth, so it follows a rename, and a new directory of that name has none. Bytes that are older than their file are no edit, since `mv` or `cp -p` has brought them.

**What lost.** An attribute on each copy would be lost by editors, and would cost a commit on a mount. To keep every existing file's mode would publish what was made private.

**Test.** The scenario `an-edit-that-is-synced-back-keeps-its-owners`.

**Cost.** 24 bytes and a few system calls for each fetched entry, now for `get -r` too. Without the record, as on another machine, the former guesses apply, and err towards private.
