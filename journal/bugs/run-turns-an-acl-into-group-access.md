# A task gave an ACL's rights to the file's group

**Found by** an independent test of tasks.

**How it showed.** `setfacl -m u:X:r` on a file of mode 0600 was published as mode 0640 with no ACL. That broke P80.

**Cause.** The group's bits of a file with an ACL are the ACL's mask, and were published as they were.

**Fix.** Package `localmode` works out a mode that allows nobody more than the ACL did, also where that shuts a user or a group out. Refusing the task was rejected, since `cp -a` brings ACLs unasked.

**Test.** `workspace.TestAnACLsMaskIsNotGivenToTheGroup` and `localmode.TestWithoutACL`.

**Cost.** Those whom only the ACL let in have no access.
