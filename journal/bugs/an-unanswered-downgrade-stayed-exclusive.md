# A downgrade whose answer was lost stayed exclusive for its owner

**How it showed.** The servers made a lock shared and granted it to another, while the first owner was told that it still held it exclusively.

**Cause.** After any failure the SDK kept what it had held, though the request could have given some of that up.

**Fix.** An owner first obtains what it lacks, which may fail or wait, and then gives up the rest. If that second step has an unknown outcome, it
counts as made.

**Test.** `clustertest.TestAnUnansweredDowngradeLeavesNoWriterBesideAReader`.

**Cost.** A request that both extends and weakens a lock takes two commits.
