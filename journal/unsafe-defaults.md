# Defaults that destroyed, leaked or misled

**The problem.** A review of 0fba283 found no lost write in the engine, in 120,000 random transactions against a model, 195,000 contended writes and
100,000 answers to a confined token. It found ten defaults of the command line that lost data or gave a wrong answer, nearly all with exit code 0,
and ten more that the documents admitted. Most had one of three causes: a question that was asked only on a terminal, an empty variable that meant
"everything", or a result that looked whole and was not.

**The rule.** What cannot be undone, or is probably not what was asked for, is refused unless a flag names it (`cli/consent.go`).

| default at 0fba283 | now |
|---|---|
| A time an hour ahead meant the present, and took the guard off `rm -r --seen`. | The server refuses it, beyond 5 s of slack. |
| `trash empty $unset` discarded everybody's trash. | `--all` |
| `restore` without a terminal took a file that had just moved in. | It refuses, as `rm -r` does; `--seen` or `--force`. |
| `restore` and `cp` made a part of a file pass for the whole. | `--unfinished`; `version create` names such files. |
| `get -r` mixed two versions, and overwrote edits. | `--merge` |
| `gc --trash 1m`, meant as a month, cost the older trash within three minutes. | `--shorten`; every duration takes days; `status` names a short history. |
| `/runs/$unset` meant `/runs`. | A last slash is refused in a grant, `rm -r`, `restore` and `trash empty`. |
| A failed producer emptied a file through `put --replace -`. | `--empty`; `put - PATH -- COMMAND` saves only after exit code 0. |
| `put` opened up modes, and dropped owners. | It sends defaults, which give way to what exists. `-r` keeps owners. |
| `backup restore` took an incomplete backup. | `--id` or `--accept-loss` |
| A token without `delete` destroyed bytes by truncating. | The former file goes to the trash. |
| Rot in a backup showed only at a restore. | Each run reads a share again. |

**Rejected.**

- *Asking on a terminal, and refusing elsewhere.* A command that was tried by hand then behaves otherwise in a script. The one question that stays is about
  a recent arrival, whose flag needs a version number.
- *Warnings.* `restore` had one, and exited 0.
- *Refusing `trash restore` when older items stay.* Nearly every directory has had a scratch file removed, so it would always refuse. It counts them instead.
- *Reading a random share of a backup again.* Nothing then bounds how long an object goes unread, and hourly backups would read 24 times as much as daily ones.
  Each key has a fixed moment in a cycle of 30 days instead.
- *Allowing plain text only on loopback,* against the secret that a client without its CA sent in clear (13 times in 3 s). A tunnel or a relay looks like loopback.
  Now the server speaks first, which costs a plain-text connection one round trip, and TLS nothing.

**The review's three random tests** are in `internal/lab/randomtest`. They ran for a set time and judged some things by it; now each does a set amount of work.
Its events that destroy both copies of a directory and then rebuild or repair are left to the random tests of `recovery` and `backup`.
