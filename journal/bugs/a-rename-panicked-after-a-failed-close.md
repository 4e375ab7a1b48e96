# A rename panicked when its source's close had just failed

**How it showed.** In an outage, a new file's close failed while a rename of it waited. The rename then used a nil Writer.

**Cause.** The release gives up unsaved bytes and closes the Writer, but `save` still took the node for one with something to save.

**Fix.** `save` refuses a node whose bytes have been given up, so the rename fails with `ESTALE`.

**Test.** `TestAFileWhoseBytesWereGivenUpIsNotRenamed`.

**Cost.** None.
