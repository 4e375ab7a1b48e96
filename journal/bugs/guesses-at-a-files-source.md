# Guesses at a file's source leaked, or locked people out

**How it showed.** After `chmod 600`, `sync` published a password as 644. After `sed -i`, it shut a public file. In a user's task, a renamed and edited copy of a lab's file was open to her primary group.

**Cause.** Both inferred where a file had come from, by stamps that an editor drops and that a `chmod` need not change.

**Fix.** [They infer nothing](../no-origins.md).

**Test.** `TestAFetchCarriesModesBeneathATopThatObeysTheUmask` in mirror/clustertest, `workspace.TestTheGroupOfANewEntry`, and the scenarios `sync-shuts-a-file-that-an-editor-has-replaced` and `users-renamed-and-edited-copy-gets-the-primary-group`.
