# `View.FS` reads the wrong file through `..` after a symlink

**How it showed.** A link to `current/../ref.fa`, where `current` is a symlink, led to the `ref.fa` beside `current`.

**Cause.** The target was cleaned as text.

**Fix.** A name is resolved up to each `..` before that is applied. The file system also keeps the options of its view, such as `WithUnfinished`,
which it had dropped.

**Test.** `TestFSFollowsASymlinkBeforeTheDotsAfterIt`.

**Cost.** One more lookup for each `..`.
