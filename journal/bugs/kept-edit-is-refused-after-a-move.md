# A kept edit was refused after a move

**Found by** an independent test of clients.

**How it showed.** The `close` of an edit timed out, and the file's directory was moved. The mount did not send the edit again, since "it has changed", and left it for `coppice resave`.

**Cause.** A writer's first save has no fingerprint. It is then judged by versions, and a move above the file counted, as it must for a patch by path.

**Fix.** For a save that names its content by id and birth, only a change of the file itself counts.

A rename of the file itself stamps it as a write does. So the sender first compares the id, generation, size and attributes of its base with the file's, and if they agree names the newest version.
At first it left the attributes out, and an independent test saw a kept `fchmod` undo a later one (`mount.TestAKeptEditLeavesALaterChmodAlone`).

**Left.** After a rename, the edit still waits for `coppice resave` if its base has left the history.
An independent test also saw one of four edits refused after a rename, with the history there. The cause is not known, and no mend was tried. The scenario `kept-edit-is-still-refused-after-a-rename` is marked.

**Cost.** Two more reads when such a save is sent again.

**Tests.** `commit.TestACarefulSaveWithNoFingerprintFollowsAMove` and `mount.TestAKeptEditFollowsARenameOfItsFile`.
