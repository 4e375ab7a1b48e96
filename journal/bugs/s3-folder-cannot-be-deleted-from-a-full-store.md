# S3 could not delete a `dir/` key while the store was full

**Cause.** That delete takes the label off a directory, and a full store takes only removals.

**Fix.** An empty directory with no quota is removed outright, if the token may do that. One that still holds keys keeps its label until they have gone.

**Test.** `TestAFolderCanBeDeletedWhileTheStoreIsFull`.
