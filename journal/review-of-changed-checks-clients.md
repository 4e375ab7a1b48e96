# A review of the changed checks of Python, walks and undeletes

This is an independent review of the checks that changed after 2802e2b1.

| check | change | verdict |
|---|---|---|
| `REFUSALS`, `test_a_version_is_read_and_never_written` | A mistyped name is `ExpiredError`. | As strict: it still wants a failure, with the same text. |
| `test_a_call_reads_one_version` | It also reads through a name, and by `find`. | Stricter. |
| `TestCopiesOfOldVersionsTakeNoLeasesBeyondTheLimit` | It reaches the limit by many writes, since one write takes one lease. | As strict: it wants the same refusal. |
| `TestBrowserRestoresAsPeopleDo` | It wants a file that stays behind to be listed, and silence for a whole restore. | Stricter. |
| `habits.txt` | `version create @now` is refused. | Right, but nothing there reads an existing name `@now` any more. |
| the lab's checks that use `Walk` | None, but `Walk` now hides stages. | As strict: none of them looked for a stage. |
| `docs/guide/python.md` | "5,000 files" had become "5,000 files, in fewer directories". | A narrowed promise. The old words are back, with a scenario that is expected to fail. |

**What was attacked, and held.** Both releases of the Python package gave the same answers for transactions that make, move and remove directories,
for `rsync` from a disk and within the tree, for removals after an undelete, and for eleven calls through a directory's name after the history had passed it, also with a confined token.
Empty, tiny and large files, a symlink and an empty directory came back by `--from` after an undelete and a rename.
Of 395 random stories of moves, removals and undeletes, `--from` brought 339 back whole, and failed aloud in 56. None was wrong in silence.

**What was found.** Three bugs are mended: `fs.rm` of what its process had moved, an upload that `sync --delete` took, and an edit that `find --newer` missed.
One price was seen on real processes: once a listing's version has left the history, `fs.rm` also refuses a name that the listing lacked, if another process has moved a file there, until it is listed or read.
