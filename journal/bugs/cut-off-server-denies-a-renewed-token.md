# A server that was cut off denied a renewed token

**Found by** an independent test of the core.

**How it showed.** A token was renewed while one server was cut off. That server refused it as expired, which is final, so a third of its commands failed.

**Cause.** The check of expiry went by the server's own version.

**Fix.** A token is denied as expired only if a quorum has confirmed the server's version since its end, and within the last second. Otherwise the answer is "unavailable".
A new call waits for the quorum, for at most the 2 s of a read index request. A session's requests never wait: they start the question in the background.

**What else was considered.** Asking a quorum in every check was tried earlier, and undone: it held up gRPC's tap and the workers of sessions.
Leaving the wait to the interceptor let an expired token send its message first, which `TestAnEndedTokenIsRefusedBeforeItSends` caught. So the tap does wait, but only for a token that seems expired, and while no answer is recent.

**Test.** `TestAServerThatIsCutOffDoesNotDenyATokenThatWasRenewedElsewhere`.

**Cost.** An expired token's request may take one more round trip. Without a quorum it waits, and is not denied.
