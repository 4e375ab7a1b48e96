# The console took a row of the trash for the whole removal

**Found by** an independent test of 2802e2b1, of the console.

**How it showed.** It said "is back" of 56 B of a run of 31 MiB, and "is gone" of an empty directory whose files all stayed. A run could not join one of its own files that had come back first.
A delete that was cut short had no row, and no page showed more than 200. A restore that a quota had stopped "may or may not have happened".

**Cause.** It called `RestorePath` only for an empty directory and a free place, and told little of the result.

**Fix.** The newest directory of a path is restored by `RestorePath`, also into a directory that a restore has made. Every restore and discard lists what stays, and one that stops says why, and how much is back.
The trash has pages, and a filter that is a path offers to undo the last delete there. A discard still takes only its row, since it cannot be undone.

**Test.** `TestBrowserActsOnAWholeRemovalOrListsTheRest`.

**Cost.** Each restore or discard of a row reads the trash for other items of its path.
