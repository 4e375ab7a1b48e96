# `status` passed over a member that had just been added

**How it showed.** A server with the wrong `--store` was added as a member. `status --wait` then said that 4 of 4 members vote and that all is well, and exited with code 0. That server had no row. It had not loaded the tree, and exited a moment later.

**Cause.** `status` asked the servers in `COPPICE_SERVER`, and those that they told of. They renew that list every 2 s.

**Fix.** It also asks each member of the register that it has not asked yet.

**Test.** `health.TestAMemberThatWasJustAddedIsAskedHowItIs`.

**Cost.** One more round of requests in those seconds. `member add` [now refuses such a server](a-server-with-another-store-became-a-member.md).
