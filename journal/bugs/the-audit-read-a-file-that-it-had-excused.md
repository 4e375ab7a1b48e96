# The benchmark's audit excused an unfinished file, and then wanted to read it

**How it showed.** On a loaded machine, `TestBenchThroughMountsThatFail` had one wrong answer: a read by the audit got "unfinished", and wanted "ok".

**Cause.** It was the audit's fault. A mount that is killed between a close and the finish leaves the file unfinished, as P38 allows, and the audit's listing excused that.
But it also offered the file to the sample of about one in six whose bytes are compared, and that read refuses an unfinished file. The same held for a file in a clone. 5a89e718 has it too.

The first guess was a frozen mount that had not finished its files at its stop. But the listing would then have counted a wrong answer of its own, and it had counted none.

**Fix.** The listing alone judges whether a file may be unfinished. Every such file is then read as an unfinished one, and all its bytes are compared.
To leave these files out of the sample would have eased the check, since the listing's excuses were too wide, and only the read made up for that by chance. So they are narrower:

| a closed file may be unfinished | before | now |
|---|---|---|
| in a run | if its machine had lost a mount since the task began, even one before the file's own | if the mount that wrote it has died |
| in a clone | always | if its mount was dead or frozen at some time from the create to the clone's answer |

A mount that the machine's load stalls for 4 s is out of reach too, and the benchmark cannot tell. An unfinished file in a clone that is made just then counts as wrong.

**Test.** `TestOnlyAMountThatFailsMayLeaveAClosedFileUnfinished` takes a file through both the listing and the read. It replaces a test of the listing alone.
The test's own command failed in none of 40 runs, so it was given 8 mounts, 160 workers and 800 operations a second, with eight runs at once on eight cores.
It then failed in 3 runs of 24 before, and in none of 24 after. Those 24 left 34 closed files unfinished, each of a mount that had died, and each with all its bytes.
Fifteen runs of 24 s with `--fault mounts-freeze` had no wrong answer. They left no closed file unfinished in a run, and 4 in clones.
The new check was reviewed by reading, by somebody who had not written it.
