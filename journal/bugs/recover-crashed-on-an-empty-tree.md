# `recover` crashed on an empty tree

**How it showed.** If the root directory had no entries, `recover` ended with a nil dereference. So a tree whose files were all in the trash, or in named versions, could not be recovered.

**Cause.** It [reads the root's top block](recover-dropped-the-writes-made-without-a-block.md), and an empty directory has none.

**Fix.** It reads none then. The test is `TestAnEmptyTreeIsRecovered` in `maintenance/recovery`. It costs nothing.
