# A form's later fields were stored as part of its file

An upload from a web page with a named submit button after the file stored a boundary and that field in the object, and answered 204.

**Cause.** The gateway ends the file at the form's last boundary.

**Fix.** `s3api/form.go` ends it at the first. A later field that means nothing to S3 is passed over. One that does, or a second file, refuses the upload.
The policy's limits on length are checked again with the true size.

**Tests.** `TestFieldsAfterAFormsFileAreNoPartOfTheObject`, `TestAFormIsDoneAsSentOrRefused`.

**Cost.** The gateway's own check of the upper limit still counts the later fields, so a file within their length of that limit is refused.
