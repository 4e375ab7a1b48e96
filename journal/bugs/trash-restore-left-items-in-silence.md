# `trash restore` exited with 0, and left files in the trash without a word

**How it showed.** After `aws s3 rb --force`, only empty directories came back. And with `--since`, the earlier of two directories that had had one path was passed over.

**Cause.** Any directory that was not empty was taken for the whole of a recursive delete, even one that held only directories. And items that had no place among the newer ones were dropped from the plan.

**Fix.** A directory with no file in it is one item of a longer removal. Items that cannot come back are returned in `Restored.Left`, and the command names each with its id.
With `--since`, which asks for all, it then exits with 4.

**Test.** `cli/testdata/restore_names_what_stays.txt`.

**Cost.** The restore of a whole directory lists the trash once more, to name what went just before it.
