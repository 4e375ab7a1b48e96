# A restore took a directory's quota away

**Found by** an independent check of the promises.

**How it showed.** A restore put 50,000 bytes into a directory with a quota of 10,000, which then had no quota.

**Cause.** The quota is in the entry that is replaced, and only the directories above were checked.

**Fix.** A directory that is copied or restored over one with a quota must fit that, and keeps it. Both models of the tree have learnt the rule.

**Test.** The script `quota`, and the tests against the models.

**Cost.** None. Quotas further down still come back as they were in the version, since finding them would take a walk.
