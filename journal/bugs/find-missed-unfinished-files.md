# `find --unfinished` and `finish -r` missed files

**How it showed.** In a tree from formats 3 to 5, both passed over a file whose writer had died before the upgrade.

**Cause.** They skipped each directory that counts no open file. That count is of named writers, and the older formats have only nameless ones.

**Fix.** Neither goes by the count. The first plan was to go on using it in a tree that never had an older format. That is wrong too:
format 6 gives a nameless writer to a mount's copy of a part, and to an unfinished save that goes to the trash.

**Test.** `formats.TestEveryFormatOpensWhole` and `cli.TestACopyOfAPartIsFoundAndFinished`.

**Cost.** Both now take as long as [any other search](../find-and-sync.md) that cannot skip. The check in `cp`, `restore` and `version create` still goes by the count,
since those must cost the same at any size. [docs/limits.md](../../docs/limits.md) says what it misses.
