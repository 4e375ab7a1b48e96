# A save came between the two parts of an append

**How it showed.** A `write` of 1 MiB with `O_APPEND`, from a buffer that starts 100 bytes into a page, succeeded. The file had its first 1,048,476 bytes, then another mount's appends, and then its last 100.
The outside check's `split-appends` saw it in three of six pauses of the mount, of 6 or 10 s, between the write's two requests. It also saw it with no pause, when the buffer's last page took 8 s to read. No byte was lost.

**Cause.** Linux sends such a write as two requests, and the mount holds saves back between them (`splitAppend` in `mount/write.go`). Two saves get past that.

1. The hold ends after `splitWait`, 5 s, since a whole write of that length looks like a first part. The timer's save then takes the first part alone.
2. A Writer that has 16,000 ranges saves by itself before the next change, and knows of no hold. If the first part is the last of those, the second sets that save off.

**Left open.** No fix has been tried. The tests are `mount.TestAnAppendWhoseSecondPartIsLateIsSavedInOnePiece` and `mount.TestAnAppendThatFillsItsWriterIsSavedInOnePiece`.
