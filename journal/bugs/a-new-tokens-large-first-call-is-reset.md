# A new token's first call is reset if it is large

**How it showed.** A unary call of over 128 KiB, made with a token that the server had not replayed yet, lost its connection.
`TestAFrameOfEmptyElementsIsNotDecoded` met that now and then.

**Cause.** The tap cannot wait, so it left the lookup to the interceptor. For a unary call that runs only after the whole message, which the lobby
does not take from a connection without a token.

**Fix.** The tap looks a genuine token up in the background, and admits the connection. Meanwhile the lobby does not close it for having used up its
bytes. A call for the status whose token cannot be checked no longer takes its connection out of the lobby, where nobody would have been charged for
it.

The connection was still reset if that one lookup failed, as it does when the server stalls for 2 s. It is now repeated for as long as the call lasts.

**Test.** `TestALargeFirstCallWithANewTokenIsAnswered`, `TestALookupOfANewTokenThatFailsIsRepeated`, and `lobby.TestAConnectionWaitsWhileItsCredentialIsLookedUp`.

**Cost.** At a server that has no quorum, such a call waits for up to the lobby's 30 s, where it was reset after about three.
