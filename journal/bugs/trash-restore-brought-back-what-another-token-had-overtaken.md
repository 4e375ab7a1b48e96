# `trash restore` brought back a draft, where another token had removed the result

**How it showed.** A job removed a draft and wrote the result. An analyst removed that, and the job then removed a scratch file, all within a minute.
`trash restore /run` exited with 0, with the draft under the result's name, and named nothing.

**Cause.** Other tokens' items are no part of the removal, and were passed over altogether.

**Fix.** An item with files stays in the trash, and is named, if another token has since removed files from its path, from above it or from beneath it. So do the drafts that had gone from such an item before.

**Test.** `TestARestoreByPathBringsBackNoDraftOfWhatAnotherTokenRemoved`, in `client/clustertest`.

**Cost.** Such an item stays even if the other's has no file of the same name. `--since` takes every token's items.

**Review.** A draft that its writer had saved straight to the trash still came back in that way. It now stays too, and is named: `TestARestoreByPathBringsBackNoSavedDraftOfWhatAnotherTokenRemoved`.
