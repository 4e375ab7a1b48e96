# A command that was refused halfway said that nothing had happened

**Found by** an independent test of quotas.

**How it showed.** An import met a quota and exited 12, though thousands of its files stayed.

**Cause.** Only an outage was turned into exit 8, and not a refusal.

**Fix.** Once they have changed something, `import`, `chown -R`, `finish -r` and `trash empty` exit 8 for any refusal. `put -r`, `sync` and `trash restore` do so for a quota or a denial. They keep the codes that their help gives for what they leave out, since scripts go by those.

**Test.** `quota` and `empty_says_what_is_gone` in `cli.TestScripts`.

**Cost.** A script that looks for exit 9 or 12 must handle 8 too.
