# A small request closed the connection of a token at its limit

**How it showed.** On a loaded machine, `TestStalledDiffsStayWithinTheirTokensMemory` failed in 18 runs of 40. A new diff was not refused as overloaded: its connection was closed, with every call on it.

**Cause.** Arriving messages had the same limit as answers. The last answer that is let in may pass that, and then a request of a few bytes found no room.
Also, a charge that was refused was first added and then taken back. For that moment even a token that held nothing had no room.

**Fix.** Arriving messages may use a thirty-second of the token's memory more. A charge is added only if it fits.

**Tests.** `TestARequestOfAFullTokenIsRefusedAndItsConnectionStaysOpen` and `TestAChargeThatIsRefusedTakesNoRoomFromOthers` in `engine/access`.

**Cost.** Three thirty-seconds of the memory are kept for sessions, where it was an eighth.
