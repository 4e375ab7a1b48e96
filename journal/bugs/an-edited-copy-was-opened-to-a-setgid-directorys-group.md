# An edited copy was opened to a setgid directory's group

**Found by** an independent test of 2802e2b1, of tasks and private files. [The rule for copies](../groups-of-copies.md) left this case.

**How it showed.** In a user's task, `cp -p secret copy; echo more >>copy` gave the project a file of the clinicians' with its mode unchanged. So did a file that was added to a copied directory, for all of that.

**Cause.** A copy was known by its time of modification, which an edit replaces.

**Fix.** `cp -p` copies the time of access too, which the overlay never changes. That now counts, and the supervisor reads the layer with `O_NOATIME`.

**Left.** `sed -i` makes a new file, with neither time. `rsync` and `tar` copy only the first. Nothing tells the group of a source outside the tree. A person who reads kept work before publishing it changes the time of access.

**Tests.** `workspace.TestAnEditedCopyInAUsersTaskIsNotOpenedToASetgidDirectorysGroup`, `TestAUsersTaskOpensNoFileToASetgidDirectorysGroup` and `TestKeptWorkKnowsWhatItsTaskHasRead`.
`TestARewrittenCopyInAUsersTaskIsNotOpenedToASetgidDirectorysGroup` is expected to fail.
