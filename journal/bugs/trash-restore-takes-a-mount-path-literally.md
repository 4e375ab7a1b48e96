# `trash restore` took a path in a mount for one of the tree

**Found by** an independent test of the clients.

**How it showed.** It said that nothing from there was in the trash. As NEW-PATH, such a path made the mount point's directories in the tree.

**Cause.** The first argument may be an id, and so was not resolved. The second was read as it had been typed.

**Fix.** Both are resolved, and so is the path of `trash empty`.

**Test.** `routestest.TestCommandsTakePathsInAMount`.

**Cost.** None.
