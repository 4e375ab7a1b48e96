# The console's restore opened a private directory, and was silent about parts

**How it showed.** A file whose directory of mode 700 had gone was restored in the console. The directory came back as root's, with mode 755.
The page also offered to restore unfinished files without a word.

**Cause.** Both had been mended only for the command line. The console made missing parents by a plain `Mkdir`.

**Fix.** `Client.PutBack` makes them by the code that the trash uses. The page names an unfinished file before it asks.

**Tests.** `TestARestoreKeepsAMissingParentPrivate` and `TestARestoreNamesAnUnfinishedFileThatWouldComeBack`, in `internal/frontend/console`.
