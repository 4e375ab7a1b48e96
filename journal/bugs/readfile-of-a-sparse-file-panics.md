# ReadFile of a huge sparse file killed the program

**How it showed.** `ReadFile` of the largest file that a tree can have panicked. Such a file costs its writer one small patch.

**Cause.** It allocated the file's whole size, whatever that was.

**Fix.** It refuses a file of over 4 GiB with `ErrInvalid`. `Open` reads any file.

**Test.** `clustertest.TestReadFileRefusesAFileThatNoMemoryCouldHold`.

**Cost.** A program that has the memory for a larger file must now use `Open`. One that has less than 4 GiB can still run out.
