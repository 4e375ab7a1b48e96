# A token that may not delete could not end a copy of over 1,000 parts

Its abort was refused, and its Complete fell back on copying the bytes, which timed out and left the parts in the bucket's totals.

**Cause.** Such a token empties the copied parts, with a patch for each. That was bounded by the operations in a write, and not by its patches.

**Fix.** The transaction that ends the upload empties as many as fit, by count and by the length of their paths, and further writes empty the rest.

**Test.** `TestATokenThatMayNotDeleteCanEndACopyOfManyParts`.

**Cost.** If the endpoint dies between those writes, the rest count against quotas until a token that may delete starts an upload there.
