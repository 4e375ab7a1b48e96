# A second restore cut a writer off for good

**Found by** an independent attempt to break the homes.

**How it showed.** An earlier state of an open log was restored, removed and restored again before the next save. All later saves went to the trash, and the file stayed a part.

**Cause.** The server looked only for the id that the first restore had given.

**Fix.** It follows the earlier state as it follows any content. It also finds a file that was moved before the history starts, and then removed and restored, which a random story showed.

**Cost.** A few more lookups, in a conflict only.

**Tests.** "a second restore of the first item" and "old move of a restored file", among the mount's stories.
