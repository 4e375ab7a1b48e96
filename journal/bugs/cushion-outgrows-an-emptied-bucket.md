# The cushion outgrew a bucket that was kept empty

**Found by** an independent attempt to break [the cushion](../cushion.md).

**How it showed.** The history was short, and the operator emptied the trash after each of a token's rewrites. The cushion itself filled the bucket, and the token was then refused, which would have lasted for weeks.

**Cause.** A count fell only with time, and the cushion never shrank. So the committer waited for more room than the bucket had.

**Fix.** There is one count for the history and one for the trash. The second loses whatever is discarded, and counts for no more than the trash holds. The committer shrinks the cushion as the counts fall.
To take off all that the collector deletes would have let other tokens' routine garbage hide the one that fills the bucket.

**Test.** `TestTheCushionGoesWhenTheTrashIsEmptied`.
