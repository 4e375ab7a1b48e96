# A batch delete passed over the elements that it did not know

**How it showed.** A batch with `<VersionID>3</VersionID>`, misspelt so, or with `<IfMatch>` for `<ETag>`, was answered with 200, and the newest object went to the trash. With two keys in one `<Object>`, only the last was deleted.

**Cause.** Unknown parameters and headers are refused, but the XML decoder skips unknown elements.

**Fix.** A batch with an unknown, misplaced or repeated element is refused whole, with `MalformedXML`. The name of the outermost element is not looked at.

**Test.** `TestABatchDeleteThatIsNotUnderstoodDeletesNothing`.

**Cost.** The batch is parsed once more.
