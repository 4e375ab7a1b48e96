# Killed work of an earlier release was published as whole

**Found by** an independent test of the fixes to tasks.

**How it showed.** A task of 2b84dc28 was killed halfway through a file. After the upgrade, `--publish` made that part a whole file. That broke P37.

**Cause.** Only a new field of the record said that a writer might have been cut off.

**Fix.** Any work whose record still says that it is running counts so.

**Test.** `workspace.TestWhatAKilledTaskHadClosedIsWhole`, whose record now lacks that field too.

**Cost.** All files that such work wrote need `coppice finish`.
