# A mount makes a whole file of a dead writer's part (open)

**How it shows.** A file's writer has died, so it is unfinished.

- `cp` of it on a mount succeeds, and the copy is whole: `mount.TestACopyOnAMountOfADeadWritersFileIsNotWhole`.
- A program edits it in place, and another client replaces it meanwhile. The program's close wins, and the edited part is whole: `TestAnEditOfADeadWritersFileThatWinsOverAReplacementIsNotWhole`.

Both tests are expected to fail.

**Cause.** A mount lets programs read an unfinished file, and cannot tell where the bytes that they write have come from.
And a winner takes none of the marks of the file that it started from, since a live writer's would never be finished there.

**What could be done.** A mount could refuse to read a file that has no live writer, but then nobody could read the log of a job that crashed.
A winner could keep just the count of the dead. Neither has been tried.
