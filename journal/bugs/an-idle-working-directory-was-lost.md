# An idle working directory was lost under a short history

**Found by** an independent test of 2802e2b1, of what the documents admit.

**How it showed.** A job's directory was moved while it computed. The move left a history of 20 s, and the job's write gave `ESTALE`.

**Cause.** Idle nodes were looked for once in 10 minutes at best, with 100 ms after each. So 30,000 directories also outlasted a history of an hour.

**Mend.** Open nodes, and the working directories that `/proc` shows, are looked for four times in each history. The other directories keep their pace, which spares a busy mount, but a round now ends within half its period.

**Test.** `mount.TestAWorkingDirectoryIsFollowedWithinAShortHistory`.
