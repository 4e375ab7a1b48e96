# `init --beside` locked up a place of backups

**Found by** an independent test of the operator's tools.

**How it showed.** Servers were started on the backups' place. `init` took those for a tree, and offered `--beside`. Afterwards every `backup` command refused the place.

**Cause.** `init` did not ask whether the place holds backups, as `recover` and `relocate` do.

**Fix.** It does, with or without `--beside`, and points to `backup restore`.

**Test.** `TestInitRefusesAPlaceOfBackupsEvenBeside` in `server`.

**Cost.** Three more requests from each member.
