# A default ACL of the spool opened a task's files

**Found by** an independent test of tasks.

**How it showed.** With a default ACL above the spool, a file that was made under umask 077 was published as 0664.

**Cause.** The layer inherited that ACL, which takes the place of the umask.

**Fix.** The work's directory loses its default ACL and its setgid bit before anything is made in it.

**Test.** `workspace.TestTheSpoolsACLIsNotInherited`.

**Cost.** None.
