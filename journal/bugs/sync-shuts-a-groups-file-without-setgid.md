# `sync` shut a file that was shared by `chgrp`

**Found by** an independent test of the mends of `sync`.

**How it showed.** A user synced a file of mode 660, gave it to a group in the tree, and synced an edit. It got mode 600.

**Cause.** Her own group stood for the tree's only in a setgid directory.

**Fix.** It also stands for a group that has rights of its own to her file, or through which she may write another's.

**Test.** `TestAnEditThatIsSyncedBackLocksNobodyOut`, in `internal/frontend/mirror`.

**Cost.** Such a file is made private by taking the group's rights from its source, and not by leaving that in her own group.
