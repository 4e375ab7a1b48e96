# A small request closed the connection of a token at its limit

**How it showed.** On a loaded machine, `TestStalledDiffsStayWithinTheirTokensMemory` failed in 18 runs of 40. A new diff was not refused as overloaded: its connection was closed, with every call on it.

**Cause.** Arriving messages had the same limit as answers. The last answer that is let in may pass that, and then a request of a few bytes found no room.

**Fix.** Arriving messages may use a thirty-second of the token's memory more.

**Test.** The same one, which then passed 35 runs of 35 beside those.

**Cost.** Three thirty-seconds of the memory are kept for sessions, where it was an eighth.
