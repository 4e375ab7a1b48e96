# A task was published though its token had failed a read

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** The token expired during a task, and was renewed. A glob in between found nothing, and an empty merge was published with exit 0.

**Cause.** Three errnos stood for a failed read, and `EACCES` was not among them. Nor was the `ESTALE` of a lost pin.

**Fix.** Any call without a true answer fails the task. The only denial that is a true answer is that of a path beyond the token's grants. It cannot be told by having a path, since a server leaves that out if the request had a base.

**Test.** `workspace.TestATaskWhoseTokenHasFailedAReadIsNotPublished`.
