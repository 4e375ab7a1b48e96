# `rm -rf runs/41 runs/42` took a whole run that arrived as the second

**Found by** an independent test of 2802e2b1, of deletes and the clients.

**How it showed.** `rm` was at work in `runs/41` when a finished run was moved to `runs/42`. It exited 0, and the run was only in the trash.

**Cause.** A thread's sweep guarded only the directories that had been there when it began. It noticed a swap only if it had no listing.

**Fix.** A sweep guards every step to the entry. It spares only a directory that its own job has made since.

**Test.** The three stories of "a second run" in `sweep.TestStories`; "two runs that were moved in" in `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`.
