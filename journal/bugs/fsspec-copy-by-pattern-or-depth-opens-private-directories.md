# A copy by a pattern opened private directories

**Found by** an independent test of the clients.

**How it showed.** `get`, `put` and `copy` with `**` or `maxdepth` made a directory of mode 0700 as 0755. So did the copy of a file from an old version back to its own path.

**Cause.** Those calls pair up only files, whose parents were then made with the default mode.

**Fix.** `ways_to` pairs up the directories on the way, and each is made first, like its source. The bridge does so for a copy to the same path.
With two lists, a missing directory stands for the source's one of the same name.
Adding them to the pairs themselves failed fsspec's suite: a recursive pattern then took each such directory whole.

**Test.** `test_a_copy_of_some_files_keeps_their_directories_private` and `test_a_copy_by_lists_keeps_directories_private`.

**Cost.** A lookup for each directory. The destination of a pattern itself gets the default mode, as with `mkdir` and `cp`.
