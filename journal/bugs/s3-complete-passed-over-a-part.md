# A completion passed over a part, and a change of tags over a tag

**How it showed.** A list of parts with `<part>` for `<Part>`, or with two parts in one element, was answered with 200. The object was replaced by one that lacked those bytes, and the upload was gone. Tags outside a `<TagSet>` took away all of an object's tags.

**Cause.** The XML decoder skips what it does not know. Only a batch delete was checked for that, and not for stray text or a second document.

**Fix.** One check serves all three documents. An unknown, misplaced or repeated element, or stray text, is refused with `MalformedXML`. XML attributes are still passed over.

**Test.** `TestAListOfPartsThatIsNotUnderstoodMakesNoObject` and `TestTagsThatAreNotUnderstoodReplaceNone`.

**Cost.** The document is parsed once more.
