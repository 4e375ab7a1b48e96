# A copy by two lists left out a file that was also listed

**Found by** an independent test of the fixes to Python.

**How it showed.** `fs.copy(["/src", "/src/f"], ["/x", "/latest"], recursive=True)` made no /x/f.

**Cause.** What the caller had listed was left out of its directory, wherever it was to go.

**Fix.** Only a pair that repeats the last one for its destination is left out.

**Test.** `test_a_listed_file_is_copied_with_its_directory_too`.
