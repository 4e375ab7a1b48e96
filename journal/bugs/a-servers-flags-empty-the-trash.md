# One server's flags emptied the trash

**How it showed.** Members ran with `--trash 2160h`, and a follower without. `coppice gc` picked the follower, which expired the trash by its own setting.
`--history` and a member that replaced another did the same, and `--trash=-1s` emptied the trash at once.

**Cause.** Retention was a flag of each server, and whichever collected went by its own. Nothing checked the sign.

**Fix.** The catalog states both times: see [retention.md](../retention.md). A negative flag is refused.

**Test.** `cli.TestAFollowersSettingsDoNotEmptyTheTrash`, `cli.TestAMembersFlagsLengthenRetentionAndNeverShortenIt`, and `testdata/gc.txt`.

**Cost.** Two settings in the catalog and one call in the protocol. A restart no longer shortens retention: `coppice gc --history` and `--trash` do.
