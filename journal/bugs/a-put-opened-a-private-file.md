# A put over a private file made it readable by all

**How it showed.** A file of mode 600 was replaced through S3 or by `coppice put --replace -`. It became root's, with mode 644.

**Cause.** A put made a new entry with defaults. Only the mount carried owner and mode over.

**Fix.** The committer keeps them, by every route: see [owners-and-times.md](../owners-and-times.md).

**Test.** `TestOwnersGroupsAndModes`, in `internal/core/namespace`.
