# A thin link is not always seen to be thin

Open. Writes are only slower, and none is lost or refused.

**How it showed.** The scenario `thin-link`, seed 8202, ended with a hole: it saved its burst at just under the 70% of the link's rate that it demands.
Six more seeds, on a busy machine, gave 58 to 66%. At the same time 2814bee, from before [spares](../spares.md#on-a-thin-link), gave 94 to 98%. In the simulation it is 89%.

**Cause.** In those six runs 19 to 31 large commits got a spare all the same, and spares were 48 to 65 MB beside 98. The score in `engine/commit/thinlink.go` does not stay up.
Its three tiny PUTs cross the same full link, and took 75 to 350 ms. So many a commit ends before twice that has passed again, and takes one from the score. One that gets through in 200 ms sets it to 0.
Both showed in a traced run, which gave 73%. With the link always taken for thin, two runs gave 89%.

**No fix has been tried.** A readier rule leaves more commits with one copy, which is the worse fault.

**Test.** `commit.TestABurstUsesAThinLinkOnWhichSmallPutsAreSlowToo`, marked. It gets 54%, and passes if the link is always taken for thin.
It makes the tiny PUTs slow by the store's delay, and not by the real link's queue, so a fix must pass the scenario too.
