# A server of format 5 passed over a newer client's conditions

**Found by** following a lead from an independent test of the operator's tools: such a client got only "no hello".

**How it showed.** That was so only without TLS. With it the client was served, and `find / --older 30d` listed every file, new ones too. A mount started, and then could neither list nor save.

**Cause.** A server ignores the fields that it does not know, and the client never asked what it had reached.
Without TLS the client holds its token back until the server has spoken, while that server waits for the token.

**Fix.** A client refuses a server whose hello does not name its tree, and says why. `status` and `upgrade` open no session, so they still see such a member.
Without TLS there is no hello, and a paused server looks the same. Sending the token anyway would undo [another fix](a-secret-was-sent-in-clear.md), so there the error only names the possibility.

**Test.** `TestACallEndsOnceNoKnownServerCanServeIt`.
