# A mount kept showing an old listing of a directory that it could only pass through

**How it showed.** A mount listed a new directory. Its parent was then moved to where the token may read only one entry of it, and that entry was made. The listing stayed empty.

**Cause.** A listing is kept with its directory's last change. A token that only passes through is given the version in which the directory was attached instead. The two were equal, and stayed so.

**Fix.** A kept listing is not used for an entry that has neither a time nor totals, which is how such a token sees it.

**Test.** `mount.TestAListingIsNotKeptOnceItsDirectoryMayOnlyBePassed`.
