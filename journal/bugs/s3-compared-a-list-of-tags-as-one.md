# S3 compared a list of ETags as one tag

**How it showed.** A GET or HEAD whose `If-Match` was a list got 412 although one tag matched. With such an `If-None-Match`, or a weak tag, it got 200 for 304.
A PUT with two lines of `If-None-Match`, of which the second was `*`, replaced the object.

**Cause.** The gateway takes a header's first line for one tag. A change with a list on one line was refused already, but not one with a list on two.

**Fix.** A read compares each tag. A write or a copy with a second such line is refused with `NotImplemented`.

**Tests.** `TestAReadHeedsEachTagOfAList` and `TestAChangeWithAListOfTagsIsRefused`.

**Cost.** None.
