# A denied restore takes write leases, and stores packs

**How it showed.** A token that could write nowhere came to hold 60 write leases at a limit of 5.

**Cause.** A server prepares a restore before the committer looks at the sender's rights, and took the leases for that uncounted.

**Fix.** The server checks the rights first, and counts each lease that it takes in a token's name.

**Test.** `TestADeniedRestoreTakesNoLease` and `TestCopiesOfOldVersionsTakeNoLeasesBeyondTheLimit`.

**Cost.** Nothing.
