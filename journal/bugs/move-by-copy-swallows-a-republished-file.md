# A move by copying swallowed a file that was published twice

**Found by** an independent test of [the fix for awaited markers](a-driver-that-read-its-inputs-cannot-clear-up.md), of which it was a regression.

**How it showed.** A result arrived ahead of `shutil.move`, and was replaced while it was being copied. The move succeeded, and the second result was only in the trash.

**Cause.** The name was looked for in the version of the top's listing, which lacked it. So the `stat` that follows a file's copy passed for a wait.

**Fix.** It is looked for in the listing of its own directory.

**Test.** The story "the stat of a late name" of `mount.TestProgramsRemoveTheArrivalsThatTheyMeanTo`.
