# An append let two rewrites mix

**Found by** an independent attempt to break [the rules for rivals](../rivals.md), which had caused it.

**How it showed.** `job >out 2>>out` ran on two mounts. The later output was laid over the other.

**Cause.** Any append ended a handle's output, since a log has none.

**Fix.** An output with bytes at offsets outlasts appends. If those go on to another's content, the handle remembers its own, and the next write of the descriptor that emptied the file brings that back.

**Cost.** Such a file pins the version of its own bytes while it is open.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, "an output that ends in an append" and "a job whose append goes on ...".
