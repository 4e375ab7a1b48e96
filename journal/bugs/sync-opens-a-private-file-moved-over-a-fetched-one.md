# `sync` opened a private file that was moved over a fetched one

**Found by** an independent test of [the record of fetches](an-edit-that-is-synced-back-keeps-its-owners.md), which had brought it in.

**How it showed.** Under the umask 077, a new private file was moved over the copy of a public one, and synced. Everybody could read it.

**Cause.** It was taken for an editor's new file, which comes by the same calls.

**Fix.** The record has the copy's inode too. Another file counts as an edit only if its own mode lets all read it who may in the tree.

**Test.** The scenario `an-edit-that-is-synced-back-keeps-its-owners`.

**Cost.** Under a narrow umask, or for root's copy of a private file, an editor that renames makes the file private or root's again.
