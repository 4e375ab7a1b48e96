# Refusals of the command line that only cost time

**The problem.** A trial of b2cf8374 as a lab would use it met refusals that protected nothing: `du -h` printed the help, `mv x dir/`
and `du latest/` were refused, the newest version had no word, and a name whose directory had moved was called expired.
Each mend had to leave every command that succeeds as it was, and let no old command line replace or delete more.

| habit | now | rejected |
|---|---|---|
| `-h` | On `ls`, `du` and `find` it rounds sizes in a pipe, and names owners. `2.0KiB` has no space, so the name stays the fifth field and `sort -h` works. | Names on every terminal: the numbers may be another machine's. |
| `mv x dir/`, and `cp` and `put` | Into `dir`, if only the destination ends in a slash. It is an exclusive write. | The same with `--replace`: `/runs/$unset` would then replace a file. The same for `a/ b/`, which completion types and which already meant the full new path; `rsync` draws that line too. |
| `du latest/` | `ls`, `du` and `find` follow a last relative link that stays in the tree. | Following for commands that change or copy. Following absolute targets, which are paths of some machine. |
| the newest version | `@now`, in `--at` and `diff`; `diff V1 [PATH]` needs no word. A version that has that name comes first. | `now`, which is a likely name. `--seen @now`, which would be `--force` in disguise. |
| `diff NAME` says "/: denied" | After that refusal it compares the directory that the name keeps. | Looking the names up first: every diff would read them all. |
| a name whose directory has moved | The refusal finds the directory by its id, and gives the former path. `restore --was FORMER` restores it in its new place, under the usual guards. | Following the id unasked. A command that was refused would replace a directory, and only once, since a restore gives new ids. |
| `trash restore run42` says "not in the trash" | In a mount, a word that has not the form of an id is a path. Elsewhere the refusal says that it was taken for an id. | The same for `trash empty`, where a word that was refused would discard for good. It only explains. |
| `stat --at NAME` above the directory shows 0 | A warning. | A refusal: scripts take a name's number from `stat --json --at NAME /`. |

One case changes from a refusal to a write that a script could mind: `mv run existing/` exited 4, and now makes `existing/run`.
Without the slash it still exits 4.

Trying these with unset variables found three holes, which are now refused. `restore --was /$unset PATH` put a clone of the whole tree in the place of `PATH`.
`restore --force --was RUN /archive/$unset` put one run in the place of the archive. And `trash restore "$unset"` brought back the oldest item of anybody's, as it did in b2cf8374, since a listing with no id has every item.

`cat` still refuses a running job's log without `--unfinished`. A part that passes for the whole is what that refusal is for.

## Input as people write it

Token files, lists of servers, sizes and durations were tried as Windows saves them and as people type them. Two things were wrong:

- A size of `500.000` meant 500 bytes, in silence. That form is now refused. The first mend refused every point without a unit, and so `500000.0`, which scripts print.
- `COPPICE_SERVER` with quotes in it, or with no port, was dialled until the time was up, and called unavailable. It is now refused if no address in it has a port.
