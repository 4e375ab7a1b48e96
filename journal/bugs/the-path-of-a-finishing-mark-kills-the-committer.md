# The path of a finishing mark kills or holds the committer

**How it showed.** One write from a read-only token made the committer panic, and the SDK's retry did the same to the next. With a path of
megabytes of slashes, the batch loop hung instead.

**Cause.** A mark is finished by its number, so its path was neither checked nor authorized. But the batch loop and the fetching of cold paths
read the path of every operation, and rely on its being valid.

**Fix.** `claims.Check` refuses a finish that has a path. The other fields that had no check got one: `Remove.only`, and the name in an `At`.

**Tests.** `finish_path_test.go` in `engine/commit` and `engine/access`, and `finish_rehearsal_test.go` in `engine/access`.

**Cost.** None. The SDK never sent such a path.
