# `recover` waited for a salvaged commit that had been deleted

**How it showed.** Replicated schedule 118 failed once: after ten minutes, the store still did not show a commit of the first epoch. Of 3,623 replays, 2 failed in the same way.

**Cause.** The DELETE itself was not traced, and is inferred. The schedule gives `recover` an old disk, that of a leader which was cut off, and its commits are put in the bucket again.
A collection was deleting commits of that age when the register was lost, and the store may apply a DELETE late. If that lands after the PUT, and before the key shows, the wait can never end. Nothing is lost, and a second `recover` would work.

**Mend.** A salvaged commit that has not shown within `--settle` is put again, and the wait doubles each time.

| other option | why not |
|---|---|
| Go on without a commit that does not show. | It may be one that only this disk has. |
| Wait for late deletes before the first PUT. | Every recovery would take a minute longer. |

**Test.** `TestASalvagedCommitIsPutAgainAfterALateDelete`, which fails without the mend. With it, none of 6,921 replays failed, and they put 15 commits again.
