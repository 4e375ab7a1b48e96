# A sync from a temporary directory took a colleague's file

**Found by** an independent test of the mends of `sync`.

**How it showed.** A user fetched a shared directory into one from `mktemp -d`, edited a colleague's file and synced back. The file became hers, with mode 600.

**Cause.** [The shield](sync-shuts-other-users-files.md) of the private top was applied to the file, which then counted as private.

**Fix.** When the caller's file replaces another's, only directories below the top shield it, and only as far as the umask does not explain their modes. To drop the shield for every file that exists was rejected, since that would ignore a `chmod 700` of a subdirectory.

**Test.** `TestASyncShutsACopyToThoseWhoCannotReachItsSource`, in `internal/frontend/mirror/clustertest`.

**Cost.** A private top alone does not hide bytes that replace another's file. New files and the caller's own are still shut by it.
