# A token that might only write learnt a file's new name

**How it showed.** It wrote by id to a file that had been renamed within its drop box. The answer had the new path, and so had each refusal.

**Cause.** A client makes its next `Ref` from the path and the version of an answer, so the answer always had both.

**Fix.** The server takes out a path that the token may not read, unless the request itself named it. It goes by the request that it is answering,
since a repeat gets the first outcome whatever operations it carries. The client then keeps its older `Ref`.
To deny such a write would have failed the `close` of a file that was moved to a drop box while open.

**Test.** `access.TestAWriterIsNotToldANameThatItMayNotRead`.

**Cost.** Once the move has left the history, such a writer's file counts as removed, and its saves go to the trash.
