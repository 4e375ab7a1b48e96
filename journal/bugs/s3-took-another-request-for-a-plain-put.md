# A request for something else was carried out as a plain put or delete

**How it showed.** `DELETE ?x-id=AbortMultipartUpload` without its `uploadId` deleted the object. `PUT ?x-id=CopyObject` without its source, or a put with `Range`, replaced it by the body. Of two sources, or two `x-amz-if-match-size` headers, only the first counted. An empty range in the copy of a part copied the whole source.

**Cause.** `x-id` and `Range` were taken to ask for nothing, and only a repeated ETag was refused.

**Fix.** All these are refused with `NotImplemented`.

**Test.** `TestARequestForSomethingElseLeavesTheObject`.

**Cost.** S3 itself passes over some of these.
