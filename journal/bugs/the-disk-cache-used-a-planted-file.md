# The disk cache used a file that another user had planted

**How it showed.** In a shared `--spool` or `--cache-dir`, a user made `cache-0` and read what root's mount cached, or had root write through a
symlink.

**Cause.** The code counted on `chmod` failing for another's file, which for root it does not.

**Fix.** The file is opened without following a symlink, and must belong to the user and have one name. Otherwise the mount goes without a disk cache,
and logs that.

**Test.** `diskring.TestAFileThatAnotherUserMayHavePlantedIsRefused`.

**Cost.** A cache file, a server's too, can no longer be a symlink. Its directory can.
