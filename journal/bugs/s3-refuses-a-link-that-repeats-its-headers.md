# The S3 endpoint refuses a link that repeats its headers

**How it showed.** Version 2 of the SDK for JavaScript puts `Content-Type` into a presigned URL, and has `Cache-Control`, `Content-MD5` and `x-amz-*` sent both there
and as headers. Once the endpoint refused what it did not understand, an upload by such a link got `NotImplemented`.

**Cause.** Only `x-amz-*` parameters could stand for headers, and only if the header was absent.

**Fix.** Such a parameter may repeat its header, and an upload's `Content-Type` may be a parameter.

Three more were found beside it, and are now refused. Metadata from a link or a form could hold a NUL, and no client could then get the object.
`x-amz-source-expected-bucket-owner` was passed over. Part 4294967297 was taken for part 1.

**Test.** `TestALinkMayRepeatItsHeaders`, `TestAParameterThatCouldNotBeAHeaderIsRefused`, `TestAFormIsDoneAsSentOrRefused`,
`TestACopyHeedsTheOwnerExpectedOfItsSource`, `TestWhatIsNotUnderstoodIsRefused`.

**Cost.** A form's metadata cannot have a line break.
