# Python's `undelete` was silent about what others had removed

**Found by** an independent test of 2802e2b1, of deletes.

**How it showed.** Two tokens removed six files in turn. `undelete` brought back three, with no warning.

**Cause.** The command line, the bridge and the console each added up the fields of `Restored` themselves, and the bridge lacked a newer one.

**Fix.** All three pass on `Restored.Omissions`. A directory that is restored by its id now tells of the files that went just before it, too.

**Test.** `TestARestoreTellsOfWhatAnotherTokenRemoved`, and `test_undelete_tells_of_the_rest_of_a_directory` in Python.

**Cost.** The restore of a directory by its id reads the minute of the trash before it.
