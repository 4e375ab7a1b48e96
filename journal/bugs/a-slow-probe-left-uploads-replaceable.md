# A slow probe of the store left uploads' URLs able to replace committed chunks

**Found by** an independent test of 2802e2b1, of CI.

**How it showed.** One request of a server's first probe took 12 s. An upload that was signed meanwhile lacked `If-None-Match`, though the log later said `OverwritesForbidden:true`.

**Cause.** Uploads waited for the probe for 5 s at most, and not at all after one that had failed.

**Fix.** No upload is signed until the probe's two steps on signing have succeeded. After 5 s the client is told to try again, or is given the store's refusal. The price is that a new server signs nothing while the store is too slow to answer those steps.

**Test.** `TestAnUploadsURLCannotReplaceAChunkOnAStoreThatTakesUnsignedHeaders`, whose first probe now fails.
