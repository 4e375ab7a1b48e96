# A write-back undid a time that had been set

**Found by** an independent test of mounts under faults.

**How it showed.** A program filled a mapping, set the file's time and unmapped it. The file had the time of the unmapping.

**Cause.** The write-back of the older pages stamped the file.

**Fix.** The pages are collected before a time is set.

**Test.** `TestATimeThatIsSetAfterWritesThroughAMappingStays`.

**Cost.** None.
