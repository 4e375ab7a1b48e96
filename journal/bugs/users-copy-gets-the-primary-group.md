# A copy in a user's task was opened to the user's primary group

**Found by** an independent test of the fixes to tasks.

**How it showed.** In a user namespace, `cp -p`, `gzip` or `tar` of a lab's file of mode 0640 gave a file of mode 0640 in the user's primary group.

**Cause.** Such a namespace has one group, so those programs are shown no other. They take no attribute along.

**Fix.** They do take times along. The supervisor notes the time, size and group of each entry that the view shows, if its mode sets the group apart.
A new entry that has such a time as its mtime or its atime gets that group. The layer keeps no atimes, so a copy that is then appended to or filled is still known.
If the time fits several groups, or the copy overwrites a file of another group, no group gets rights of its own.

**What lost.** Overlayfs cannot copy up a file whose group is not mapped, so the true one cannot be shown. `cp -p` makes no `chown` that could be caught.
To shut every new file that has the mode of some input would make all outputs private under the umask 027.
The first try lost the atimes to the supervisor's own walks of the layer, which now has the flag of `chattr +A`.

**Test.** [One rule](../no-origins.md) has since replaced this fix. Its test is `workspace.TestTheGroupOfANewEntry`.

**Cost.** Up to three small local writes for each such entry. `touch -r` gives a new file its model's group too.
Nothing is left to go by if the task changes what `tar` or `rsync` has copied, since they keep no atime, or if an editor replaces a copy.
That was [mended later](users-changed-copy-by-tar-gets-the-primary-group.md), for copies that keep their names.
