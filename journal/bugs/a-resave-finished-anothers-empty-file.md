# A resave finished another's empty file

**How it showed.** Kept appends had a doubt that nobody could settle, and were resaved to a chosen path. A dead writer had left an empty file there, which then passed for whole.

**Cause.** Beside a doubt, the resave took its writer off the count of any empty file, as if it had just made that.

**Fix.** It does so only if the file is the one that the changes were made to.

**Test.** `TestResaveBesideADoubtFinishesNoEmptyFileOfAnother`.

**Cost.** The writer's own empty file stays unfinished if it has been moved to the chosen path, as one with bytes does.
