# A server whose peers are slow believes the store's clock

**How it showed.** With the store a month ahead, a server whose peers missed the 300 ms of its first vote took the store's time for 5 s. Had it
committed then, it would have expired the trash.

**Cause.** With only two witnesses and no time so far, the store breaks the tie. That is meant for a server that is the only member.

**Fix.** If the two disagree and there are other members, the first vote waits until one answers. Without one there is no quorum to commit with
anyway.

**Test.** `TestAFirstVoteWaitsForAMemberIfTheStoresClockDisagrees`.

**Cost.** Such a server is not ready until another member answers.
