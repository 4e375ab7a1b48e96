# An empty flag meant the whole tree, or the newest backup

**How it showed.** With a variable that was never set, `mount --root "$DIR"` mounted the whole tree, `backup restore --id "$ID"` restored the newest backup, and `fsck --repair-from "$PLACE"` only checked. An `--id` that no backup has was called corrupt, with code 10.

Likewise `serve --keys ""` ran without tokens on loopback, `--store-sse ""` without encryption, and `coppice-s3` with an empty certificate and key without TLS. `--backup-endpoint ""` put the backup in the tree's own store, and `lease drop "" --token NAME` was a drop of all that token's leases. A negative `--settle` or `--wait` was no wait, `gc --pause=false` collected, and `get -r PATH -` made a directory named `-`.

**Cause.** An empty string was also how each flag said that it was not given. A manifest that is asked for was taken to have been stored.

**Fix.** Every flag of `coppice`, but for `--after` and those of the commands for trying it out, refuses an empty value. A first fix named three. The other cases are refused too. An unknown ID is not found, with code 3.

**Test.** `cli.TestScripts/empty_flags`, `s3api.TestAnEmptyCertificateIsRefused` and `backup.TestAnIDThatNoBackupHasIsNotDamage`.

**Cost.** A script must leave a flag out to get its default.
