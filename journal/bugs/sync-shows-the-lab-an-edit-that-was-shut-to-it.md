# `sync` showed a lab an edit that was shut to it

**Found by** an independent test of the clients. [An earlier mend](sync-back-makes-a-world-readable-file-private.md) had brought it in.

**How it showed.** A member gave her copy of a lab's 0644 file the mode 0640, in her private group, and synced an edit. The whole lab could read it.

**Cause.** Her own group stood for the lab's, for the sake of the umask 027.

**Fix.** [The record of the fetch](an-edit-that-is-synced-back-keeps-its-owners.md) now covers that umask. The guess remains only for a source whose own mode lets all read it, where there is no record.

**Test.** The scenario `an-edit-that-is-synced-back-keeps-its-owners`, and `TestAnEditThatIsShutToTheUsersLabStaysSo`.

**Cost.** Under the umask 027 and without the record, such an edit is private again.
