# A copy over a file showed its bytes to that file's group and owner

**Found by** the table of all routes in the scenario `private-stays-private`.

**How it showed.** A lab's file of mode 0640 was copied over a public one, by the SDK, Python or S3. It kept 0640, in the public file's group. A file of mode 0600 became the old owner's.

**Cause.** The servers' rule compared the two modes, and not whose they were.

**Fix.** That rule is now the one that [`sync` has](sync-gives-a-private-file-to-the-former-owner.md). Another group counts as others, and the old owner as a member of the old group.

**Test.** That scenario, and `namespace.TestOwnersGroupsAndModes`.

**Cost.** To hand a private file over now takes a `chown`. Old commits replay as they did, since the result is logged.
