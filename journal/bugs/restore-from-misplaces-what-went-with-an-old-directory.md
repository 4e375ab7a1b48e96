# A restore to a version left a file in the directory that it went with

**Found by** an independent test of the command line.

**How it showed.** A file was moved into `tmp`, which was removed whole. `trash restore --from` exited 0, with the file still in `tmp`.

**Cause.** Only items were traced back, and not what had been moved into them.

**Fix.** Those entries are moved on once their item is back. If a place is taken, the command says where the entry is, and exits 4. To leave the item in the trash was rejected, since less would come back.

**Test.** `restore_to_a_version` in `cli.TestScripts`.

**Cost.** A commit for each. It needs the history, and renames within the directory are not undone.

**Still open.** `restore-from-leaves-another-files-bytes-at-a-path` shows those renames. To treat them as strays is not enough: their moves form chains and rings, and so need an order and temporary names.
