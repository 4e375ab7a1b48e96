# A thin link is not always seen to be thin

Mended. Writes were only slower, and none was lost or refused.

**How it showed.** The scenario `thin-link`, seed 8202, ended with a hole: it saved its burst at just under the 70% of the link's rate that it demands.
Six more seeds, on a busy machine, gave 58 to 66%. At the same time 2814bee, from before [spares](../spares.md#on-a-thin-link), gave 94 to 98%. In the simulation it is 89%.

**Cause.** In those six runs 19 to 31 large commits got a spare all the same, and spares were 48 to 65 MB beside 98. The score in `engine/commit/thinlink.go` did not stay up.
Its three tiny PUTs cross the same full link, and took 75 to 350 ms. So many a commit ended before twice that had passed again, and took one from the score. One that got through in 200 ms set it to 0.
Both showed in a traced run, which gave 73%. With the link always taken for thin, two runs gave 89%.

**Fix.** A commit need outlast the tiny PUTs only by twice as much as their times differ. Once the link counts as thin, each such commit fills the score, which then lasts for ten others.
A prompt commit empties the score only if it was stored faster than a thin link could have. Five new seeds, side by side, gave 74 to 83%.

**Cost.** More commits have one copy. On a thin link that is nearly every large one, and up to ten more after it has recovered.
A very slow store is now and then taken for a thin link: in a brownout of 30 times, 13 of 2,685 large commits had no spare, in 2 bursts of 135. Before it was none of about 400. At 10 times it is none of 2,850.

**What failed.** A fixed lead of 250 ms over the tiny PUTs cost a tenth of the spares in that brownout. Three times their difference left the test at 66%.
Emptying the score only while the link is not congested still did so in mid-burst, and 3 of 14 runs were too slow.

**Test.** `commit.TestABurstUsesAThinLinkOnWhichSmallPutsAreSlowToo`. It got 54%, and now gets about 72%.
It makes the tiny PUTs slow by the store's delay, and not by the real link's queue, so a fix must pass the scenario too.
