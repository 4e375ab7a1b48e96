# A replacing save took the place of a directory

**How it showed.** A file was open, and its name became a directory of results. Its replacing save succeeded, and the directory was gone, to the trash.

**Cause.** Over 64 KiB, such a save clones its base with a forced `Copy`, which accepts any destination.

**Fix.** That `Copy` says `spare_directory`, and is refused as a `Put` is.

**Test.** `client/clustertest/replace_directory_test.go`.

**Cost.** One field in the protocol.
