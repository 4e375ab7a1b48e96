# An S3 request that was not understood replaced or deleted the object

`PutObjectAnnotation` replaced an object with its annotation, and `DeleteObjectAnnotation` deleted it. Both answered success. In a presigned
URL from the SDK for JavaScript, `x-amz-copy-source` emptied the target, a checksum went unchecked and metadata was dropped.
A form's `acl` and encryption fields were passed over. While mending it we found more: `DELETE /bucket//` was routed as the delete of the bucket,
an empty `x-amz-copy-source` made a copy a put, a condition that did not parse was dropped, and `If-Range` was ignored.

**Cause.** The gateway routes by the parameters that it knows and ignores the rest, and the endpoint refused only a list of known names.

**Fix.** `s3api/operations.go` lists what is supported, by method, parameter, header and field, and `screen` refuses all else before the gateway
sees it. An `x-amz-*` parameter becomes a header once the signature is checked. That is too late to choose the operation, so a copy's source there is refused.
One value is dropped on purpose: the CRC32 of no bytes, which that SDK puts in every presigned upload. To heed it would refuse them all.

**Tests.** `TestARequestAboutAnAnnotationLeavesTheObjectAlone`, `TestWhatAPresignedURLAsksForIsDoneOrRefused`, and those of `screen_test.go`.

**Measured.** `test_s3.py` and `test_headers.py` of ceph's s3-tests (8f0ae7b), with boto3 1.43 on the `hostile` store, passed the same 261 tests at 9ef8606 and with the fix.
A second run with the fix passed 259: two tests depend on the order of tags, which varies.
After the later fixes to listings and batch deletes, both that code and 9ef8606 passed 260, and differed only in two tests of the order of tags.
aws-cli 1.45, the SDK for JavaScript and minio-js worked over HTTPS, and so did the clients of 2022 in `.ci/s3`.

**Cost.** A client that adds a parameter of its own to a URL, or asks for a storage class, is now refused.
