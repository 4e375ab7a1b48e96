# An old kept save was added to another's output

**Found by** an independent test of 2802e2b1, on the known issues.

**How it showed.** b2cf8374 had kept a Writer's "rest", and another job had rewritten the file as "new ". After the upgrade `resave` made "new rest", which was whole.

**Cause.** The old record does not say whose appends it has, so they followed the name.

**Fix.** The appends of an old record that waits for a person count as the writer's own output, as every Writer's record does wait. A replaced content refuses them. The price is that an old append to a rotated log needs a new path.

**Test.** `TestTheAppendsInARecordOfFormat2AreAddedToNoOtherOutput`.
