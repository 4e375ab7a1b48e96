# Packs were repeated on a link full of commits

Writes were only slower, and none was lost or refused.

**How it showed.** At 2 Mbit/s `TestAThinLinkOnlySlowsWrites` demands 33% of the link's rate. It mostly got 41%, but once in 1,500 runs 34%.
The scheduler decides how many files the first commit takes. Each number from 1 to 64 was then staged, and 46 gave 32.7%, so the test could fail now and then.

**Cause.** A checkpoint's pack was hedged twice within 0.3 s, while commits were taking a minute. `uplink` asked only whether the pack's own lane was congested, and that had finished too little to know.

**Fix.** A pack is taken to be queueing if commits are. It is then repeated only once it has been overtaken, or has waited longer than the bytes in flight can explain.
The worst of the 64 cases now gets 35.8%, and the test's case of 10 Mbit/s gets at least 43%, where it got 39%.

**Test.** `uplink.TestABulkPutIsNotRepeatedWhileUrgentOnesQueue`.

**Cost.** While commits queue, a pack that the store is slow with is repeated later.

**Tried, and not kept.** A lane forgets its delay after about 15 s in which nothing finishes, and then repeats its commits too. Remembering it while the lane is busy raised the worst case to 37%.
But that would put off the repeats of commits after a stall of the store, and writes wait for those.
