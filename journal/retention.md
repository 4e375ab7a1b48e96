# Retention belongs to the tree

The catalog states how long history and trash are kept. The tree's first commit takes the times from the committer's flags, so a tree is never without them,
and starting a server makes no commit of its own. A server with a longer flag lengthens them once, when it starts. Only `coppice gc --history` and `--trash` shorten them.
Each commit that moves the horizon or expires trash expects the rows that it went by, so a collection that is under way cannot undo a lengthening.

| other option | why not |
|---|---|
| Refuse to collect on a follower. | A member that replaces another has the same trouble. |
| A server with other flags exits. | Changing a time would then take the whole cluster down, or need this command anyway. |
| Keep the longest of the current members' flags. | Replacing every member, or a restore on new machines, would still shorten it unasked. |
| Ignore the flags once the tree exists. | An operator who raises `--trash` by a rolling restart would lose what they meant to keep. |
