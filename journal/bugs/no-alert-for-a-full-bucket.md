# No alert said that the bucket was full

**How it showed.** With all writes refused for three minutes, nothing fired.

**Cause.** No metric said so.

**Fix.** The metric `coppice_store_full`, and the alert `CoppiceBucketFull`.

**Test.** `metrics.TestScrape` checks that the series is exported.

**Cost.** Nothing that we know of.
