# A server with another store became a member

**How it showed.** `member add` took a server with the wrong `--store`. That server then saw the root and exited, and its seat counted against the quorum.

**Cause.** The change checked only the newcomer's part of the register.

**Fix.** The server that is asked first has the newcomer look at its store, as `init` does. It refuses one whose store is another, denies it, or does not answer in 20 s.

**Test.** `server.TestAServerWithAnotherStoreIsNotMadeAMember`.

**Cost.** No member can be added while it cannot reach the store.
