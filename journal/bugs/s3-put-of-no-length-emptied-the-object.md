# S3 took a put that stated no length for an empty one

**How it showed.** A `PUT` with neither `Content-Length` nor `Transfer-Encoding`, and bytes after its headers, was answered with 200. The object was then empty, and the former one was in the trash.

**Cause.** HTTP gives such a request no body, and the HTTP server then reports a length of 0.

**Fix.** As in S3, it is refused with 411 `MissingContentLength`. So is such a part.

**Test.** `TestAPutThatStatesNoLengthIsRefused`.

**Cost.** `curl -X PUT` with no data no longer makes an empty object. It needs `-d ''`.
