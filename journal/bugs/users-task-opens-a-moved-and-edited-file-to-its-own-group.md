# A user's task opened a moved and edited file to its own group

**Found by** an independent test of the fixes to tasks.

**How it showed.** `mv d e; sed -i ... e/f`, or `sed -i ... f; mv f g`, gave a file of mode 0640 the user's primary group.

**Cause.** An editor's new file got the group only of the file that had had its path.

**Fix.** In a moved directory the name is looked up in the original. Nothing ties `g` to `f`, so a new file with the mode of a vanished file of another group loses the rights that set its group apart.
Giving it that file's group was rejected: an unrelated output would be opened to that group.

**Test.** `workspace.TestAUsersTaskTellsCopiesAndEditsFromMoves`.

**Cost.** `g` is 0600 until its owner opens it. So is a new 0640 output of a task that removes a 0640 input of another group. In a setgid directory it has that directory's group and keeps its mode.
