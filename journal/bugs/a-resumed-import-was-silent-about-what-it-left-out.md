# A resumed import said "skipped 0 keys", though the directory lacked objects

**How it showed.** An import was interrupted and run again. The second run succeeded and named no key, though the first had skipped some, whose report may never have arrived.
It was as silent about objects that had come or changed since among the keys that the first had passed, and about files that had been removed from the directory meanwhile.

**Cause.** Keys were reported once, after their piece was committed. Only the spans still to do are recorded.

**Fix.** A piece reports its keys before it is committed. A resumed run first lists again what others have passed, and names each object that the directory does not have as it is now.

**Test.** `ingest.TestAResumedImportNamesEveryKeyThatIsLeftOut` and `simtest.TestAnImportWhoseLastAnswerIsLostHasNamedWhatItSkipped`.

**Cost.** A resumed import lists the finished part again and reads it from the tree, before it goes on. A key can be named twice.

**Weighed.** A count of skipped keys in the rows would spare that, but says neither which they are nor what has changed since.
