# Where the documents contradicted each other

An independent list of the promises of 2b84dc28 found 18 places where one document promised what another took back.
The rule was to keep the stronger promise and mend the system. To weaken the promise would have been quicker, but users had already relied on it.

## Settled by a mend

| the promise | what took it back | now |
|---|---|---|
| An old descriptor gains no rights (P101) | The changelog said that it reads a stricter successor | The changelog was wrong. The outside check has `private-successors`. |
| No part passes for the whole (P37) | `cp`, `restore` and `version create` missed some unfinished files | They find them. A copy by `read` and `write` remains, since a mount cannot know where written bytes came from. |
| An open file's output survives, and a restore is complete (P40, P25) | Four known issues | [A removed file has a home](homes.md). |
| Inode numbers stay, and open files follow moves (P76, P49) | Large tasks, and moves older than the history | Both hold, but for a task that may not write in the directory above, and a file that was also replaced. |
| A child token ends with its maker (P93) | A revocation in doubt could leave one | Both end in one commit. |
| One token cannot take a server from the others (P64) | It could hold the committer, or fill the bucket | A family of tokens has a share of the committer's time, and cannot take [the cushion](cushion.md). |
| A file that is open for writing does not expire | One that was open but unchanged did | A pass first has the mounts stamp such files. |

## Settled by wording

In these the system was right, and one text was loose.

| the texts | now |
|---|---|
| "Exit 7 means that it did not happen", against commands of many writes | Most of those exit with 8 once they have changed something. [One table](../docs/design/guarantees.md) lists them all. |
| "Whatever a mount overwrites is in the trash", against earlier saves | Only a descriptor's own earlier saves are left out. |
| "Safety needs no clock", against leases and `recover` | P31 names the assumption. |
| A FIFO stops `sync`, or is left out | It is left out and named, and the command then fails. |
| "Never overwrites anything", against markers and repairs | It never changes an object of the tree. |
| `fsck` finds all damage, against `--data` and `--imports` | Plain `fsck` says what it has not read. |

## Not settled

The manual states each of these as a limit, beside the promise.

| the limit | why it stays |
|---|---|
| A file that is opened without `O_TRUNC` can be removed until its first save, for up to 0.7 s | A commit at each such open would make every append wait for the store twice. The bytes go to the trash, and `close` fails. |
| A save cannot be repeated after 4,096 later writers of its file | A file's record of writers needs a bound. The repeat is refused, and never applied twice. |
| A commit has one copy for up to 2 s, and a file's bytes have one | The first is [the price of racing two PUTs](two-copies.md). The second would double the bucket. |
| An object that rots in a backup can go unnoticed for a month | A routine backup's cost must follow the change. `--full` reads everything. |
| An overloaded server can pass its memory budget | Go's limit is soft, and a hard one would end the process. |
