# A copy by two lists opened a private run

**Found by** an independent test of the fixes to Python. It was a regression of the fix that gives implied directories their sources' modes.

**How it showed.** `fs.copy(["/run"], ["/kept"], recursive=True)` made a run of mode 0700 0755, if it had a subdirectory. So did `put` and `get`.

**Cause.** The directories on the way to the pairs are made first. Those were only the namesakes, such as `/kept/lane`, which so implied `/kept` with the usual mode.

**Fix.** Each directory among the pairs that lies above another is on the way too, and all are made from the top down.

**Test.** `test_a_listed_directory_is_copied_with_its_contents`.
