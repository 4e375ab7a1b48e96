# A resave left a whole file unfinished if its mark had been in doubt

**How it showed.** An outage took the answer to a file's first mark, and the file was kept. After the outage, `Resave` succeeded, and the file stayed unfinished.
So it did if a finish had never arrived, and the file had changed since.

**Cause.** The record names the write in doubt, for `Resave` to ask about. But the writer's client asks too, and once it has gone on the servers drop the outcome.
`Resave` could then not tell whether the file counted the writer, and took nobody's place.

**Fix.** The client appends the answer to the record, as a second JSON value, before it lets go of the outcome.

**Test.** `TestAResaveKnowsWhatBecameOfAMarkThatWasInDoubt`.

**Cost.** None. If the client dies before it has the answer, and the outcome is forgotten before `Resave` asks, the file still needs `coppice finish`.

**What lost.** To rewrite the record would need its lock, and so could fail a `Resave` that began just then. That was only argued.
