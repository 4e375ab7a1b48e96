# A pin that had expired was not taken again

**Found by** an independent test of the SDK.

**How it showed.** A program with an open `File` and a `Pin` was paused for over two minutes. Its version was still in the history when it woke, but both failed once the history had passed that.

**Cause.** The renewals ended at the first `EXPIRED`.

**Fix.** A pin that is lost after over a minute without a renewal is taken again. One that ends sooner was dropped by an operator, and stays dropped.

**Test.** `TestAPinThatHasLapsedIsTakenAgain`.

**Cost.** One write after such a pause.
