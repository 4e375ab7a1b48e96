# A killed producer left its pipeline's output whole

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** Under `pipefail`, `bwa mem` was killed and `samtools view -o out.bam` exited 1. With `--publish-failed` a third of the BAM passed for whole.

**Cause.** A file was whole unless a look at /proc saw its own writer killed. The producer had only a pipe open.

**Fix.** All that a failed task wrote is [unfinished](../failed-tasks.md).

**Test.** `workspace.TestWhatAKilledWriterLeavesNeverPassesForWhole`, the case of a pipeline's producer.
