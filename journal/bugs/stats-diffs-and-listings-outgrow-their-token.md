# Stats, diffs and listings hold more than their token is charged for

**How it showed.** Beneath clones, one Stat of 5 MB took 471 MiB at a limit of 32, and diffs that were not read held 257 MiB. Recursive listings did
likewise.

**Cause.** A Stat copied every node of every path to fetch them side by side. A diff or a listing was charged for its pages, and not for what it had
read ahead.

**Fix.** All three charge for what they hold. Reading ahead is optional: it shrinks once half of the token's memory is taken. Only what a walk cannot
do without is refused. A Stat fetches its paths in batches.

**Test.** `TestAStatBeneathClonesStaysWithinItsTokensMemory`, `TestStalledDiffsStayWithinTheirTokensMemory` and
`TestStalledListingsStayWithinTheirTokensMemory`.

**Cost.** A cold Stat of over 8,192 levels takes more round trips. With the default limit, about a dozen huge listings or diffs of one token read
ahead in full on one server, and further ones are slower.
