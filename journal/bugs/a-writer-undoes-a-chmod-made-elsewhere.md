# A writer undid a `chmod` or `chown` that was made elsewhere

**How it showed.** Random calls were made both on a local directory and on two mounts. A file was open for writing on one mount, and the other changed its mode from 644 to 600, and its owner.
The first mount saved, wrote again, and was asked to `stat` or open the file. After the close the file had its old mode and owner, everywhere. No call failed.
The save can be the one that comes every 2 s, so a job that writes a log, and an `ls -l` on its machine, are enough.

**Cause.** A node had two whole sets of attributes, saved and unsaved, and a save sent the mode and owner if the two differed. A lookup could replace the saved set alone, and the old mode then looked like this mount's own change.
The same comparison dropped changes: a `chmod` or `chown` to the value that the mount had last seen, a `chmod` back after a save in doubt, and the extended attributes of a new file that joined another.
A change of group sent the owner too. Saves that make a new entry, and the clearing of set-id bits, started from whatever the mount had last seen.

**Fix.** A node keeps only what programs have set since the last save (`edits`), and shows that over the saved attributes. A save of an existing entry, and a kept record, have just that.
A writer takes the mode, owner and extended attributes from every later sighting. Before it clears set-id bits that it knows of, it looks at the file.
Before it makes a new entry for a file that another has removed or replaced, it reads the old entry's last attributes from the history, if that still has them.
The first attempt to replace an empty file is refused if that has changed since the mount last saw it, so the next has its mode. At first that was left out once the writer had made a commit of its own. [More attempts are guarded now](a-rewrite-undoes-a-chmod-that-comes-just-before.md).

**Cost.** A `chown` that seems to change nothing is now a commit, as such a `chmod` was, and needs the right to write. Clearing set-id bits takes one more read.
The save of a removed or replaced file takes about four more, and in an outage can wait for `--timeout` once more before it fails.

**Limits.** Only a whole mode can be sent. So a `chmod` elsewhere is still undone if it falls between the look and the commit that clears set-id bits, or before a kept record of that is saved.
A write does not clear bits that were set elsewhere since the mount last looked. A `chmod` whose save ended in doubt is sent again with the next.
A file that takes its name back has its own attributes, and not those of the file that it displaces.

**Test.** Those in `internal/frontend/mount/owners_elsewhere_test.go`.
