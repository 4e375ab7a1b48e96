# `status` says that all is well of a server that cannot read the newest commit

**How it showed.** A server got a commit neither from its peers nor from the store, and so refused every linearizable read. On a quiet tree
`status` found nothing amiss, and `status --wait` succeeded.

**Cause.** Only a lag of more than 300 versions showed that a server did not follow.

**Fix.** From its second failed attempt in a row, the replica reports why it cannot reach the root. That is a finding, and the cluster is not whole.

**Test.** `TestTheStatusTellsOfAServerThatCannotReadTheNewestCommit`.

**Cost.** `ServerStatus` has one more field. It takes up to 6 s to show.
