# A log came back from the trash without other mounts' appends

**How it showed.** One mount kept a log open. Another appended a line, closed the log and removed it. Then the first closed it too. `coppice trash restore PATH` brought back a whole file without that line, and gave no warning.
The line was only in an older item, until that expired.

**Cause.** The last close of a removed file saves the writer's own file to the trash: the version that it last saw, with its edits. That item is the newest, so a restore prefers it.

**Fix.** If others had made the file longer, a save with no edits or only appends starts from the last version that had the file. The server already found that version, for the item's path and mode.

**Not mended.** The item still starts from the writer's own version if its unsaved edits are not appends, or if an append in doubt may be in the file already. It also lacks what was appended in the very commit of the removal, and may lack
what was committed just before if the removal is not yet published. The older item has those bytes.

**Test.** `mount.TestARemovedLogComesBackWithWhatOthersHadAppended` and `TestAnAppendInDoubtIsInARemovedLogOnce`.
