# Replaced keys of the store failed reads for a minute

**Found by** an independent test of 2802e2b1, of use in the field.

**How it showed.** New keys were put in the servers' credentials file, and the old ones were withdrawn. Reads of sound files gave `EIO`, and a write waited 54 s.

**Cause.** The file was read again after a minute, or after a refusal that said "expired". Meanwhile the server signed reads with keys that it knew to be rejected, and a client gave up after eight refusals.

**Fix.** The file is read every 2 s, and after any refusal of the keys. Such a refusal is worth a repeat if the keys have changed since. If they have not, the server signs nothing with them, and says that it is unavailable.
A client asks for a new signature for 30 s, which is longer than the server takes to notice. A signature that only this client's requests fail, as behind a proxy that rewrites them, is then an internal error as before.

**Tests.** `TestAFileOfCredentialsIsReadAgain`, and "keys were replaced" in `client/transfer_test.go`.
