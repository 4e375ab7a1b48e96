# `trash empty` discarded what others removed while it ran

**How it showed.** Its listing broke and went on. It then discarded for good an item that had come after the command began.

**Cause.** A listing of the trash that is resumed, as after a failover or a collection, reads the newest state.

**Fix.** `EmptyAllTrash` first finds the newest item, and stops there.

**Test.** `client.TestEmptyingTheTrashSparesWhatCameMeanwhile`.

**Cost.** One more request.
