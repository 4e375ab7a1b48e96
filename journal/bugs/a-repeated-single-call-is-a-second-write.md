# A repeated `Client.Move` can move another client's newer file

**Found by** a review of the table of calls in doubt.

**How it showed.** A move landed, and its answer was lost. Another client put a new file at the source. The same call, made again, moved that file. With `Replace`, the first one went to the trash.

**Cause.** A single call has no object that keeps its identity, so the second is a new write. The manual says so, and to repeat a `Tx` instead.

**Fix.** None. We built the small mend: the client keeps the `Tx` of a call in doubt, and commits that again for a call with equal arguments.
The test below passed, and three rows of `TestEveryCallInDoubtCanBeRepeated` failed: a second move was confirmed and had moved nothing. A loop that moves each new `/inbox/next` makes just those calls, and a second `Put` would likewise confirm bytes that another has replaced.
The two callers send the same requests, so no rule serves both. To refuse the second call would stop every loop that retries a `Mkdir` or a `Put`.

**It is [a limit](../../docs/limits.md).** Its test has gone; `TestEveryCallInDoubtCanBeRepeated` covers the remedy.
