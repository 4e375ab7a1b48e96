# Failed saves went to another user's directory in a shared spool

**How it showed.** It was found by reading. Whoever made `kept` in a shared spool could remove or forge what root's mount kept there, and other users
could keep nothing.

**Cause.** The mount took any directory of that name.

**Fix.** If others may write to the spool, it makes the directory when it starts, and checks the owner. If that is another user, it uses `kept-UID`.
If that is another's too, it does not start.

**Test.** `mount.TestFailedSavesAreNotKeptInAnotherUsersDirectory`.

**Cost.** Nothing that we know of.
