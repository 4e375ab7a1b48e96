# A copy stayed damaged after `recover`

**Found by** a reading of the project's own journal, and shown by an independent test of the operator's tools.

**How it showed.** The register was lost with the root's pack and an older one. When the older pack was put back after the recovery, its directory was whole, but a copy of that was not.

**Cause.** The copy was logged with blocks of the root's pack. `recover` makes such a copy again from its replayed source, but could not write out a source that held a skipped change.

**Fix.** It writes that with [placeholders](one-lost-directory-stops-all-writes.md), and names the source's version. The servers fill the copy in when the block is back.

**Left.** If that very directory of the copy was written to or moved before the recovery, the copy stays as it was logged, and needs the root's pack back too. Such a write could not be replayed on a placeholder.

**Test.** `TestACopyThatARecoveryLeftDamagedComesBackWithItsSource` in `cli`.

**Cost.** A named version, which the operator releases.
