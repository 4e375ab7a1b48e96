# A backup's work follows the size of the tree (open)

**How it shows.** A backup of a tree in which little has changed takes about as many requests as the tree has chunks. Collection is off meanwhile.
By [arithmetic](../../docs/scale.md), after four weeks at the lab's load a daily backup takes all day.

**Cause.** Each backup reads all metadata, and asks both stores about every chunk.

**Test.** `backup.TestABackupsWorkFollowsWhatHasChanged`, which is expected to fail.

**What could be done.** A backup could start from the last one's manifest, and pass over what has not changed since. That has not been built.
