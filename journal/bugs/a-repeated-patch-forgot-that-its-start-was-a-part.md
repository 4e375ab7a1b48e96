# After a failover, a part could reach the trash as a whole file

**How it showed.** By reading. A test showed the lost field; the whole story was not run.

**Cause.** A writer whose file is gone builds it in the trash, in several patches if it has many edits. The answer to the first says whether its start had another writer
(`Patched.from_part`), and the last then marks the item as unfinished. The log did not record that field. So if the first answer was lost with its committer,
the next committer repeated it without the field.

**Fix.** A spare bit of the result's first byte records it. Readers have always ignored that bit.

**Test.** `commitlog.TestTheLogKeepsEveryFieldOfAResult`, which also fails for any field that is added later and not logged.

**Cost.** None.
