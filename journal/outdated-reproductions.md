# Reproductions that new rules have outdated

Each reported bug has a script that asserts the right behaviour. Of 241, 234 pass as they were written.
Seven assert a behaviour that was given up on purpose. Each was run again with only the change below, and passes.

Six follow from [the last to empty a file owns it](last-to-empty.md). Five of those take any failed `close` for a broken test.

| reproduction | it expected | it now expects |
|---|---|---|
| `ftruncate-mixes-two-rewrites` | Both closes succeed, and the later close wins. | The job that emptied the file has it. The other gets `ESTALE`, and its whole output is in the trash. |
| `header-last-mixes-two-rewrites` | Both closes succeed. | The same file in the tree. The earlier opener gets `ESTALE`, and its whole output is in the trash. |
| `rerun-mixes-with-a-writer-that-was-cut-off` | Both closes succeed. | The rerun has the file. The writer that was cut off gets `ESTALE`, and its whole output is in the trash. |
| `replaced-output-has-holes` | The replaced writer's close succeeds. | It gives `ESTALE`. The trash has the whole output, as before. |
| `ranks-with-one-header-lose-their-parts` | Three ranks that all use `O_TRUNC` share the file. | Two get `ESTALE`, and their parts are in the trash. The last gets `EIO`, since its file has holes and stays unfinished. |
| `plain-removals-still-work`, in its last clause | A logger that opened with `>` survives another machine's `truncate`. | The logger opens with `>>`. The clauses on removals are unchanged. |

The seventh follows from the rule that a task reads an unfinished file only with `--unfinished`.

| reproduction | it expected | it now expects |
|---|---|---|
| `cp-in-a-task-makes-a-whole-file-of-a-part` | The task succeeds, and its copy is unfinished. | The task's `cp` fails, and nothing is published. |

## A wrong guess

We had listed six beforehand, from reading the scripts. `replaced-output-has-holes` showed only in the full run, since its subject is the history's expiry, and its second writer's `O_TRUNC` is incidental.
