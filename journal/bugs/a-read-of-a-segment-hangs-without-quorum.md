# Without a quorum, a read of a version in a segment hung

**Found by** an attempt to break [the fix to lagging reads](lagging-read-hangs-without-quorum.md).

**How it showed.** Under the rule `replicated`, two of three servers died. The survivor lacked a version that the bucket had, and a read of that by its number never ended.

**Cause.** The survivor began at the newest commit that the client had been told of, which only the dead members had. Nor did it look in segments.

**Fix.** An epoch makes one commit of each number, and confirms them in order. So the client's word vouches for all earlier commits of that epoch, and the survivor begins at any of them that the bucket has.
It tries the version itself first, so a head that is far ahead no longer matters either.

**Tests.** `TestAnyStoredVersionIsBuiltAsideThoughTheHeadIsNotStored` and `.ci/scenarios/a-read-of-a-segment-hangs-without-quorum`.
