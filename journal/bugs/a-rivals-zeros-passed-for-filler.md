# A rival's zeros passed for filler

**Found by** a reading of the comparison between [rivals](../rivals.md).

**How it showed.** Two jobs wrote one file. One overwrote a field of four zeros in the middle of the other's output. They did not part, and the mix passed for whole.

**Cause.** Up to 16 zeros counted as room that a rank had reserved. That length was of the overlap, and not of what the other had written.

**Fix.** Zeros are filler only if they also lie beside a hole, the end of the file, or the writer's own bytes.

**Left.** A few real zeros at such a place cannot be told from a reservation: the calls are the same. The former file goes to the trash.

**Cost.** One more request in a comparison that meets a short range.

**Test.** `mount.TestZerosWithinARivalsBytesAreNoFiller`.
