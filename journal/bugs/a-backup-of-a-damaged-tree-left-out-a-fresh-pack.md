# A backup of a damaged tree left out a fresh pack

**How it showed.** A directory was damaged, and the store hid a new pack just after it had shown it. The backup named the directory and said that it had all the rest.
It lacked that pack, which may be the catalog's.

**Cause.** While a node is damaged, every new pack is set aside. That took one HEAD for the pack's size, and a miss for its loss.

**Fix.** The check, which waits for the store, says whether a pack is missing and how large it is.

**Test.** `backup.TestABackupOfADamagedTreeHasThePacksThatComeAndGo`.

**Cost.** None.
