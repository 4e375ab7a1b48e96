# A listing looped, or skipped keys, at a name that XML cannot hold

A first-kind listing whose page ended at a Latin-1 name never ended. At a control character it skipped good keys.

**Cause.** XML turned those bytes of `NextMarker` into U+FFFD, and the next page began after that.

**Fix.** For such a key, the marker's suffix also holds it in base64, and that decides. So do the markers of versions and of uploads, and the token of a listing of buckets is escaped.

**Test.** `TestAListingGoesOnAfterANameThatXMLCannotHold`.
