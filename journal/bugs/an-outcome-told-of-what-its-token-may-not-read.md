# An outcome told a token of totals and names that it may not read

**How it showed.** A token with `rwd:/inbox/own` sent a guard on `/`, and asked for the write to be described. It got the totals, times and attributes of `/`.
And a token with `wd:/inbox` removed an open file by a Ref. The refusal's detail gave the file's new path.

**Cause.** To keep an outcome packed, a server screened it only for tokens that may change what they may not read. But a guard needs only the right to pass, which every token has above its own paths.
And only the path of a refusal was screened, while `BUSY` lists the open files in its detail.

**Fix.** An outcome that describes a guard is always screened. The list of open files is only for a token that may read there.

**Test.** `access.TestAWriteByRefIsRestrictedLikeAnyOther` and `access.TestAWriterIsNotToldANameThatItMayNotRead`.
