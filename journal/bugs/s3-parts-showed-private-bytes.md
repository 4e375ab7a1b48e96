# A copy in parts showed a private file to every user of a mount

**How it showed.** While S3 copied a file of mode 600 in parts, another user read its bytes from `.s3-upload-*/00001` on a mount.
An object of very many extents also came out with the bucket's owner and mode 644, wherever it was put.

**Cause.** A copied part, and the draft of an object, are real files in the bucket, and inherited from that. The object was a clone of the draft.

**Fix.** Both are root's, with mode 600. The clone sets `Copy.as_put`, so the committer gives it what a put would get.
To close the upload's directory instead would have left the bytes to the bucket's owner, and the object's owner wrong.

**Test.** `TestAnUploadIntoAPrivateDirectoryShowsItsBytesToNobodyElse`, in `internal/frontend/s3api`.
