# A new committer crashed on a create, while it waited for the mounts

**How it showed.** One harsh schedule in 1,000 ended with a slice out of range, in a worker of the committer.

**Cause.** Until all mounts have checked in, a new committer asks when the directory of each write last changed. For a new name that is the parent,
which lies above the write's scope. A worker's editor starts from its branch's directory, and could not look there. It took a batch large enough to be divided, just after a failover.

**Fix.** Such an editor now answers for the directories above its branch too, as they were when the batch was divided. An older stamp only causes a needless recall.

**Test.** `namespace.TestAJobCanIdentifyEachDirectoryAboveItsScope`.
