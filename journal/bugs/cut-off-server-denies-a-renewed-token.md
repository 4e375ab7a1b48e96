# A server that was cut off denied a renewed token

**Found by** an independent test of the core.

**How it showed.** A token was renewed while one server was cut off. That server refused it as expired, which is final, so a third of its commands failed.

**Cause.** The check of expiry went by the server's own version.

**Fix.** A token is denied as expired only if a quorum has confirmed the server's version since its end, and within the last second. Otherwise the answer is "unavailable".
A new call waits for the quorum in its interceptor, and stays in the lobby meanwhile. The tap and a session's requests never wait: they start the question in the background.

**What else was considered.** Asking a quorum within the check blocked gRPC's tap, and with it the whole connection, and was undone.

**Test.** `TestAServerThatIsCutOffDoesNotDenyATokenThatWasRenewedElsewhere`.

**Cost.** An expired token's request may take one more round trip. Without a quorum it waits, and is not denied.
