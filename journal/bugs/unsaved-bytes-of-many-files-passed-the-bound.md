# The unsaved bytes of many files passed the bound on memory

**Found by** an independent test of 2802e2b1, on limits.

**How it showed.** 18,000 open files got 60 KB each while the store was paused. The mount grew by 3.5 GB, against a bound of 256 MiB.

**Cause.** A file's first page was free of charge, and each save then copied it into its commit, all at once.

**Fix.** First pages have a sixteenth of the budget besides, and are then charged like any other. The bytes that saves copy have an eighth, and a save waits for room. That costs a wait only with over 500 full saves on their way.

**Test.** `TestThePagesOfManyFilesTakeBoundedMemoryAndOneDescriptor`, `TestTheSavesOfManySmallFilesCopyABoundedNumberOfBytes`.
