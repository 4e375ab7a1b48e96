# A large undelete left `backup --follow` behind

**Found by** an independent test of 2802e2b1, of large trees.

**How it showed.** After an undelete of 1.2 million files the newest backup was over 300 s old, with the follower all but idle.

**Cause.** Each restored file leaves two rows in the catalog. The backup compared two whole catalogs to find the rows of packs, and its check read the new nodes one at a time.

**Fix.** It compares only the rows of packs, and reads the nodes of each level side by side. `fsck` shares the latter.

**Test.** `TestADiffOfAPrefixLoadsOnlyItsPaths`. On three busy cores the same case was at most 194 s behind in eight minutes, but had not caught up by then.

**Cost.** Nothing. Collection still removes such rows 512 to a commit, and only later restores remove those of `Restores`.
