# The unread answers of calls that have ended are charged to nobody

**How it showed.** A token that could only read listed a directory of 200 files again and again, and gave the server no window for the answers.
After 100 calls the server held 100 MiB, at a limit of 4, and the token was charged for nothing. One connection could hold 4 GiB so.

**Cause.** gRPC queues the last answer of a call without waiting, and the call then ends: its count and its charge were given back, and the answer stayed.
gRPC's pool also gave a buffer of 1 MiB for any answer over 32 KiB.

**Fix.** The gate encodes each answer itself, and charges the owner of the connection until gRPC frees the buffer, or the connection closes.
The server's pool has a size for each power of two, which also keeps a frame that arrives from taking over twice its charge, where it could take four times.
gRPC drops an answer without freeing it if a reset overtakes it. That charge ends when the garbage is collected.

**Test.** `TestTheUnreadAnswersOfCallsThatHaveEndedAreCharged`.

**Cost.** An answer outside a framed session counts for at least 4 KiB until it is sent. It is refused as overloaded if its token is an eighth over its limit.
