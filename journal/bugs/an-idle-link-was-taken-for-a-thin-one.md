# An idle link was taken for a thin one

Mended in part. Nothing was lost, but large commits had one copy where they could have had two.

**How it showed.** In simulated tests of [the looser rule for a thin link](a-thin-link-is-not-always-seen-to-be-thin.md), with a large commit every 2 s and no limit on the link.
After three stalls of a second, the next eight commits had no spare, though the store took each in 50 ms. Under the first rule it was one.
On a store that takes 8 MiB/s on each connection, every commit of 3 MB had none from the fourth on. Under the first rule all had one.

**Cause.** A stall that holds a large commit and lets later PUTs through raises the score, as does a slow connection. The score then lasts for ten commits, however idle the link is.

**Fix.** Whatever the score, a commit goes without its spare only while the link is congested, or within 200 ms of the end of a large commit that was late.

**Tests.** `commit.TestBriefStallsDoNotCostLaterCommitsTheirSpares` and `TestSlowConnectionsDoNotCostLoneCommitsTheirSpares`.

**Cost.** On a thin link, the first large commit after a pause crosses it twice. The simulated bursts are saved as fast as before.
On a busy machine the scenario `thin-link` took a median of 10.3 s, against 10.1 s before, in 36 runs each. All passed, but the slowest of each only just: 11.2 s is its limit.

**Left open at first.** The large commits that come right after such stalls have no spare: about two, in a burst of 23 MB/s. Nor have those that follow one another closely on slow connections.
Until they are sealed, the committer has seen nothing that a thin link would not show too. Stricter evidence [made a thin link too slow](a-thin-link-is-not-always-seen-to-be-thin.md).
Storing the spare afterwards [was tried, and gained nothing](one-lost-object-stopped-every-start.md). The commit would still say that it has none, so nothing would check it.
The guess [has since been removed](../two-copies.md), with its tests. `TestEveryCommitEndsWithTwoCopies` has a case with stalls.
