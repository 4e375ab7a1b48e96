# A restored file lacked what another mount had written

**Found by** an independent review of open files.

**How it showed.** Two mounts wrote different parts of a file. One closed it, the file was removed, and the other closed it. The restored file was whole, and lacked the first one's part.

**Cause.** The closing writer's item was made from its own last view. The file's last version took that place only if it was longer, and the save only appended.

**Fix.** The last version is used whenever it still has the writer's bytes, and the edits spoil nothing that others have added (`Reader.MayStandFor`).

**Cost.** A server may read the file's extents for such a save. Writers that all write on after the removal still make an item each.

**Test.** `mount.TestARemovedFileIsRestoredWithAllThatItsWritersHadSaved`.
