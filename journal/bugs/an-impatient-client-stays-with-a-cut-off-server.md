# A client with short deadlines never leaves a server that is cut off

**How it showed.** With deadlines of a second or less, every call failed although two servers of three were well.

**Cause.** Only a request that had itself been failing for a second made the client leave, and the server still answered pings.

**Fix.** A session also times a run of failures across requests. Writes, linearizable reads, other reads and calls each have their own, since a server
that is cut off still answers some of them.

**Test.** `TestAClientWithShortDeadlinesLeavesAServerThatIsCutOff`.

**Cost.** A client whose deadlines are too short for any server now moves about once a second.
