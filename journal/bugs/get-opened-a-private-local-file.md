# `get` over a private local file made it readable by all

**How it showed.** `coppice get` onto a local file of mode 600 left it with mode 644.

**Cause.** The copy is made under another name with the mode that it has in the tree, and then renamed.

**Fix.** Its group and others get no right that they lack on the file that it replaces.

**Test.** `TestACopyOverAPrivateLocalFileStaysPrivate`, in `internal/frontend/mirror/clustertest`.
