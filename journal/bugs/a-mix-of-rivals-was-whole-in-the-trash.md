# A mix of two rivals was whole in the trash

**Found by** the exhaustive test of one file.

**How it showed.** Two jobs wrote side by side, and one overwrote its own byte. When they parted, the displaced file had bytes of both and passed for whole.

**Cause.** Any new generation was taken for proof that the other had written this writer's bytes too.

**Fix.** That guess is gone. A rival who finishes with all of the file as its own output says so in the entry.

**Cost.** A record in format 7. A loser whose output lay beside the winner's earlier bytes is still in the trash only as an unfinished item. To cut those out, the entry would have to say who wrote what.

**Test.** `mount.TestARivalThatOverwritesItsOwnBytesLeavesNoWholeMix`.
