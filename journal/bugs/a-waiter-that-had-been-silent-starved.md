# A waiter that had been silent starved under short epochs

**Symptom.** Harsh schedule 99 failed in 57 runs of 185. A client waited for a free lock for three minutes, while two rival committers took turns.

**Cause.** A lock passes over a waiter whose lease's row notes a silence. Only a tick took that note off, after the holder had been heard in the same epoch.
The waiter's renewals all went to the rival whose epochs were shorter than a tick.

**Options.** To remember who was heard before the first tick does not help an epoch that has none. To have the waiter ask again would cost it its place in the queue.

**Fix.** A renewal takes the note off in its own commit. The schedule then passed 370 runs of 370.

**Test.** `TestAWaiterThatWasSilentIsGrantedHoweverShortTheEpochs`. The test of the planted bug `keep-traces` stops at the first schedule that fails in any way, and now logs why.
