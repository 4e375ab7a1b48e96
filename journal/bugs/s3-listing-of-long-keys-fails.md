# An S3 listing of long keys fails, and a long page is not counted

**How it showed.** A bucket with 1,000 keys that take 5 KiB each in XML could not be listed: each try got `InternalError`.
By reading, a token could also leave 4,096 pages of up to 4 MiB unread for a minute, since each counted as one request.

**Cause.** The gateway sends no more than 4 MiB of XML, and a page was bounded only by its number of keys. Only a request's XML was weighed, and not an answer's.

**Fix.** A page ends once its keys have 384 KiB, as S3's may end early. So does a page of uploads. Until it is sent, each 64 KiB of it counts as one more request of its token.

**Test.** `TestAListingOfLongKeysComesInShorterPages`, `TestAListingCountsForItsSize`, `TestAListingOfUploadsWithLongKeysComesInShorterPages`.

**Cost.** Keys of over 390 bytes take more pages. A token near its share of requests gets `SlowDown` for a page that has already been made.

**Left open.** Both tests are expected to fail, and no fix has been tried.

- A page that ends at a path of over about 5 KiB, which only another route can make, has a token too long for a request's 8 KiB of headers: `TestAListingGoesOnAfterAVeryLongPath`.
- The answer to a `DeleteObjects` of 1,000 long keys full of quotes passes 4 MiB, so it is `InternalError` though they are deleted: `TestADeleteOfManyLongKeysIsAnswered`.
