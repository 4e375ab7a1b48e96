# Under `--ack replicated`, `backup get` failed and every backup was a full one

**How it showed.** By reading, and then in a test. `backup get` said that a commit was missing from a sound backup. Each backup read the whole tree, with collection held off,
so `--follow` could not have kept up with a large one. A repair could not ask a backup where it had a block that compaction had since moved. A restore was not affected.

**Cause.** A backup has each commit under its own key. A reader of an epoch that may have segments first looks for those. The view through which a finished backup is read
gave an error of no known kind for a missing key, so the lack of a segment ended the read. The next backup took that for an unusable base, in silence.
No test of backups used that rule.

The same error made `backup get` give up at one lost pack, with advice about servers. It also gave up at one damaged directory, and could not open a backup whose tail changes a lost block.

**Fix.** The view says `block.ErrMissing`, as that of `recover` does. `backup get` names what it cannot read, directories too, and copies the rest.

**Test.** `backup.TestBackupsCanBeReadUnderTheRuleReplicated` and `cli.TestBackupGetLeavesOutOnlyWhatIsLost`.

**Cost.** Nothing that we know of.
