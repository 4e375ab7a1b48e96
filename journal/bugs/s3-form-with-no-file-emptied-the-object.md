# A form with no file chosen emptied the object

**How it showed.** A form that was submitted before a file was chosen replaced the object at its key by an empty one. A form with two keys replaced the object at the second.

**Cause.** A browser then sends a file with an empty name and no bytes, which was stored like any other. The gateway keeps the last of a repeated field.

**Fix.** Both are refused. An empty file that has a name, or bytes that have none, are still stored.

**Test.** `TestAFormWithNoFileChosenOrWithTwoKeysReplacesNothing`.

**Cost.** None.
