# An S3 listing of long keys fails, and a long page is not counted

**How it showed.** A bucket with 1,000 keys that take 5 KiB each in XML could not be listed: each try got `InternalError`.
By reading, a token could also leave 4,096 pages of up to 4 MiB unread for a minute, since each counted as one request.

**Cause.** The gateway sends no more than 4 MiB of XML, and a page was bounded only by its number of keys. Only a request's XML was weighed, and not an answer's.

**Fix.** A page ends once its keys have 384 KiB, as S3's may end early. So does a page of uploads. Until it is sent, each 64 KiB of it counts as one more request of its token.

**Test.** `TestAListingOfLongKeysComesInShorterPages`, `TestAListingCountsForItsSize`, `TestAListingOfUploadsWithLongKeysComesInShorterPages`.

**Cost.** Keys of over 390 bytes take more pages. A token near its share of requests gets `SlowDown` for a page that has already been made.

## A listing could not go on after a very long path

**How it showed.** A page that ended at a path of over about 5 KiB, which only another route can make, was followed by `RequestHeaderSectionTooLarge`.
For a name that XML cannot hold, 1 KiB was enough.

**Cause.** The cursor held the page's last key. A path may have 64 KiB, and a request's line and headers 8 KiB.

**Fix.** If the last key would not fit, the cursor keeps the key that it had, and counts what has been listed since. Every page is from one version, so the count is exact.
An upload's key has at most 1 KiB, and fits once its marker has one byte for each that XML cannot hold.

**Tests.** `TestAListingGoesOnAfterAVeryLongPath`, `TestEveryKindOfListingShowsEachLongPathOnce`, `TestAListingOfUploadsGoesOnAfterALongKeyThatXMLCannotHold`.

**Cost.** While page after page ends at such a path, each walks again over those before it. Cursors from before the fix are not understood:
a token is refused, and a marker is taken for a key. A prefix must still fit a request, so a client that walks by directory gets an error at that depth.

## A batch delete was done, but answered `InternalError`

**How it showed.** The answer to a `DeleteObjects` of 1,000 long keys full of quotes passed 4 MiB. `Quiet` was passed over, and so did not help.

**Fix.** The endpoint encodes that answer itself, as the client takes it, and heeds `Quiet`.

**Tests.** `TestADeleteOfManyLongKeysIsAnswered`, `TestAQuietDeleteNamesOnlyWhatFailed`.
