# The watch of a quiet tree expires

**How it showed.** A watcher that had missed nothing ended with "expired" when its server restarted, if the tree had had fewer than 64 commits in the
last `--history`.

**Cause.** It was told where to resume only every 64 versions.

**Fix.** It is also told once a second, if there is a newer version.

**Test.** `TestAWatchOfAQuietTreeOutlivesItsServer`.

**Cost.** At most one empty batch a second.
