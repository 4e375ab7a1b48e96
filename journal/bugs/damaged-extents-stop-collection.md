# The manual did not say that a damaged list of extents stops collection

**How it showed.** It said that a damaged block of a file fails only reads of that file. One of a large file's extents stopped all collection, also after the
file had gone to the trash.

**Cause.** The manual was wrong. A trace that cannot read that block cannot know which chunks it keeps, and must delete nothing.

**Fix.** The table in "A damaged block" has a row for it, which says how to let collection resume.

**Test.** `gc.TestCollectionSparesAllUntilADamagedListOfExtentsIsGone` carries that row out. It passed before too, since only the document has changed.

**Cost.** Nothing.
