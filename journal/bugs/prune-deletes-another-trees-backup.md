# A prune deleted another tree's only backup

**How it showed.** A second tree backed up to the first one's place, and its `prune --keep 2` deleted the first one's backup.

**Cause.** Nothing enforced one tree for a place, and `--keep` counted across trees.

**Fix.** A backup refuses a place that has another tree's commits. A prune refuses one that has the manifests of two trees, which can still come about if both
begin within the listing's lag.

**Test.** `cli.TestPruningKeepsTheOnlyBackupOfAnotherTree` and `backup.TestAPruneRefusesAPlaceThatTwoTreesShare`.

**Cost.** A backup lists the commits in its place.
