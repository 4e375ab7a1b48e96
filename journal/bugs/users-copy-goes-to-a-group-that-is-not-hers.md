# A user's copy went to a group that is not hers

**Found by** an independent test of [the fix for copies](users-copy-gets-the-primary-group.md), which had brought it in.

**How it showed.** After `cp -p template conf; chmod 640 conf`, the template's group could read `conf`, though the user was no member. And what `bzip2` made still got her primary group.

**Cause.** A copy always got its source's group. `bzip2` keeps only whole seconds, and changes the size.

**Fix.** A copy gets the group only if the user is a member, and its mode has the readers that its source's had. Otherwise, and if only the second fits, no group gets rights of its own.

**Test.** [One rule](../no-origins.md) has since replaced this fix. Its test is `workspace.TestTheGroupOfANewEntry`.

**Cost.** What `bzip2` makes of a lab's 0640 file is 0600.
