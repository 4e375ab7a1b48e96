# A file with 4,096 writers forgot an append, which then landed twice

**How it showed.** 4,106 writers each appended once and came to rest. An append that was sent again, as `resave` does, was applied again.

**Cause.** A full entry made room by dropping a resting record, and left no trace of it. It chose by the number of the lease, which a resting save does not have,
so even the newest could go.

**Fix.** A resting record holds the version in which it came to rest, in the place of its lease. The oldest goes, and the entry keeps its version.
A save carries a version from before its first try, and is refused if the entry may have forgotten it.

| rejected | why |
|---|---|
| Never forget. | A log that 4,096 killed jobs have written could never be opened again. |
| Keep the version of the eviction. | In a full file that is always recent, so first tries would be refused all the time. |
| A flag that says "first try". | A first try that is delayed could arrive after its own repeat had been forgotten. |

**Test.** `namespace.TestAForgottenWritersAppendIsNotMadeAgain`.

**Cost.** A client that has heard of no version for 4,096 writers sends its save twice.
