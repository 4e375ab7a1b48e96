# A past time showed a later write

**Found by** an independent check of clients' records against the promises.

**How it showed.** A write waited through a stall of the store. `--at` a time within the stall gave the old file while that lasted, and the new one afterwards.

**Cause.** A commit is dated when it is made, and nothing recorded when it was published.

**Fix.** A swing that comes a second or more after its commit's time puts a *delay* in the root: the version, and the time. So the record appears in the same instant as the write, and outlasts the committer.
The root's 256 bytes have room for one, so the next commit copies it to the catalog, and is made at once if a second delay displaces it. A time gives no version that was still delayed then.

| rejected | why |
|---|---|
| The catalog's record of outages | It keeps only the last, and none under 5 s. |
| How far the root had come by a later commit | That may be 20 s later, which would hide acknowledged writes. |
| Have the read wait for the commits in flight | That gives one answer, but the later one, and reads would wait for the store. |
| Record every swing | That is a row for each commit, for less than a second. |

**Test.** `commit.TestATimeGivesTheVersionThatReadersSawThen`.

**Cost.** A field in the root and some settings, in format 7. A read by time reads the register twice. `log` still shows the commit's own time.
A swing that itself waits for a quorum is not recorded, but no linearizable read is answered meanwhile.
