# The checker took a late pin for one of the whole tree

**Who found it.** Simulated schedule 300, in a whole run of CI on 0aa58cc9: "version 14 was named or pinned", and a read of it was refused as expired.

**How it showed.** A reader asked to pin version 14. That took 1.9 s, in which the horizon passed to 16. The pin succeeded, and each read said that the version "was named for a directory, and this is not in it".

**Cause.** The check. Only one thing gives that answer: a client of another round had named version 14 for its own directory, and not yet released it.
A pin names no path, and [holds what is still kept](../directory-names.md), which is how a directory's name is read for long. No answer was wrong, and nothing that had been kept was let go.
But each round's history is checked alone, and took every pin for one of the whole tree. The manual did not say otherwise.

**Fix.** All histories share a list of the versions that may have been named for a directory. A pin is excused only if its version is in that list, and may have been older than the history when the pin was answered.
The manual says what such a pin holds.

**Not done.** A pin could name a path, and be refused if that is not kept. Its reader would then be told one request sooner, by the same code.

**Test.** Five cases of the checker's table in `internal/lab/history/check_test.go`, of which three must still be violations.
