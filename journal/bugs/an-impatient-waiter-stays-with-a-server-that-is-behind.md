# A waiter with short deadlines never leaves a server that is behind

**How it showed.** In about one run in 900 of harsh schedule 82, nobody got a lock for 210 s. The followers could not keep up, but passed writes on.

**Cause.** With a `Timeout` of a few seconds or less, a wait for a lock ends unanswered on a good server too, so it did not count against the server.
A waiter that had been granted the lock thus never heard of it, while its lease was renewed.

**Fix.** After each such end, the client asks a question that an up-to-date server answers at once, and which counts as other linearizable reads do.

**Test.** `TestAWaiterWithShortDeadlinesLeavesAServerThatIsBehind`.

**What failed.** The first question was about a lock on `/`, which a project's token is denied before the server looks whether it is behind. It is now a stat of no path.

**Cost.** A waiter whose `Timeout` is 2 s or less makes twice as many requests.
