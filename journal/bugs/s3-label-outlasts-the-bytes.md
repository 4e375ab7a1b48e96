# An ETag and metadata outlasted the bytes that they described

An edit in place that kept size and time kept the old MD5 as ETag, and `If-Match` on it succeeded. After any edit in place, rclone still found its own time and MD5 in the metadata:
`rclone sync` skipped the file, and a fresh copy failed as corrupted.

**Cause.** The endpoint judged by size and time whether the bytes were still those of the label, and then dropped only its own fields.

**Fix.** A patch that has edits removes the attributes whose names start with `content.`. The endpoint sets one with each label. Without it, an object shows no MD5, checksum or user metadata.
The entry's version could not serve, since a change of mode or tags moves it too, and nobody knows it before the commit.

**Tests.** `TestAnETagChangesWithTheBytesThoughSizeAndTimeStay`, `TestMetadataGoesWithTheBytesThatItDescribed`.

**Cost.** 13 bytes in each object's entry. All user metadata is hidden after an edit, since any name may describe the bytes; it stays in the attribute `s3.label`.
An object written by older code counts as edited.
