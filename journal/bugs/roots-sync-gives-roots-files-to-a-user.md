# Root's copy gave root's files to a user

**Found by** an independent test of the clients.

**How it showed.** A file of root's with mode 600, in a user's directory, belonged to that user after `sync`.

**Cause.** Root's entries name no owner, and an entry that names none takes its directory's.

**Fix.** An entry whose ids differ from its local directory's names them. That also keeps a user's own group beneath a setgid directory.

**Test.** `TestRootsCopyGivesAUserOnlyWhatWasTheirs`, in `internal/frontend/mirror/clustertest`.

**Cost.** None. Entries that were copied before keep their owners until they are copied again.
