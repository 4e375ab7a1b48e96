# A harmless signal failed a change in an outage

**How it showed.** With the store out for 60 s under a steady load, six writes through mounts without `--timeout` gave `ETIMEDOUT`. The load was a Go program, whose runtime sends itself `SIGURG`.
A Python program's `mkdir` failed in the same way when one of its children ended. The directory was made all the same.

**Cause.** The kernel says that a caller has had a signal, but not which. Lookups asked `/proc`, and ignored harmless ones. Changes and reads heeded any signal after 30 s.

**Fix.** They ask `/proc` too, so a signal that would not end a lookup ends nothing but a wait for a lock. Where `/proc` hides the caller, any signal still counts, since a program must stay killable.

**Test.** `TestOnlyASignalThatIsMeantToEndAProgramEndsItsChange`.
