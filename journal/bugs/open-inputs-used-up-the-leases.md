# Open inputs used up a token's leases

**Found by** an independent test of 2802e2b1, on limits.

**How it showed.** 4,000 workers held 63 inputs open each. Every create and lock under their token then failed with "Disk quota exceeded".

**Cause.** Each open file had a pin of its own, and pins counted against the limit of the leases that writes need.

**Fix.** [A client has one pin for each version](../shared-pins.md), and pins are counted apart. A reader whose pin is refused asks again every 30 s.

**Test.** `TestOpenFilesOfOneVersionShareAPin`, `TestLeasesAreBoundedListedAndDropped`.
