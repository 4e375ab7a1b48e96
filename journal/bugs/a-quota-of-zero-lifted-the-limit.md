# `quota set --bytes 0` took the limit away

**How it showed.** An admin who meant to stop a directory from growing left it with no limit, and the command exited with 0.

**Cause.** In a quota, 0 stands for no limit.

**Fix.** The command refuses a limit of 0, and names `quota clear`.

**Test.** `cli/testdata/quota.txt`.

**Cost.** None.
