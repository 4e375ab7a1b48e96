# `member add` blames another register for a newcomer's full disk

**How it showed.** A newcomer with a full disk was refused with "does not answer, or belongs to another register".

**Cause.** Its promise failed, and the client asked again. By then it reported a disk error, and so was left off the roll like a node that is silent.

**Fix.** The refusal names the disk and its error.

**Test.** `TestANewcomerWithAFullDiskIsToldSo`.

**Cost.** None.
