# Files made by the user who mounted stored no owner

**How it showed.** On the cluster's mount such a file was root's, and its maker could not read it.

**Cause.** The mount left the owner out if it was its own user, whom it takes for the owner of any entry that names none.

**Fix.** It always stores the owner.

**Test.** `mount.TestTheOwnerIsStoredEvenIfItIsWhoeverMounted`.

**Cost.** Two small attributes on each such entry.
