# Files of a refused `put -r` appeared after it had exited

**How it showed.** One of 10,000 files existed already. The command said "after 3053 files were copied", and exited with 4. The tree then had 3,562 of them, and a second later 4,071.
A script that clears up after the refusal would find the directory made again, and with `--replace` files were replaced unannounced.

**Cause.** The first failure cancelled the other transactions. Those had been sent, so their outcome was unknown, and only the first error was reported.

**Fix.** A failure stops the walk and the uploads, but no commit. If any write ends in doubt, so does the command.

**Test.** `TestARefusedCopyAccountsForItsOtherWrites`, in `mirror/clustertest`.

**Cost.** A refusal is reported only once the writes under way have ended.
