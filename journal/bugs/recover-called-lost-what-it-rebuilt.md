# Recover called lost what it rebuilt

**How it showed.** When `recover` rebuilt a lost root, it printed `damage / in the name NAME` for a named version that came back whole. An operator might have released it.

**Cause.** The check read the catalog from before the rebuild, which has the checkpoints that lack the root.

**Fix.** It reads the catalog without those. The lost block is reported once by itself, so a rebuild still needs `--accept-loss`, and now does even if the check runs out of time.

**Test.** `TestARebuildDoesNotCallLostWhatItBringsBack` in `maintenance/recovery`.

**Cost.** None.
