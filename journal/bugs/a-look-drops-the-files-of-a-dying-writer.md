# A look dropped the files of a dying writer

**Found by** reading the code.

**How it showed.** A writer that was killed during the first look that found its output left that whole.

**Cause.** The look marked it as a known writer, and then dropped its files, since the list of a dying process may be short.

**Fix.** Those files are added to the ones that were known.

**Test.** `workspace.TestALookKeepsTheFilesOfAWriterThatDiesMeanwhile`.

**Cost.** None.
