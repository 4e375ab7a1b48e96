# An allowance tells a token the totals of the whole tree

**How it showed.** With no quota anywhere, the room that `Stat` reported to a project's token shrank by just what other projects added.

**Cause.** For a directory with no quota, `Reader.Room` subtracted its totals from the largest possible total.

**Fix.** Such a directory does not limit the room.

**Test.** `TestAnAllowanceDoesNotTellTheTotalsOfTheTree` in `engine/access`.

**Cost.** None.
