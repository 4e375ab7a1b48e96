# Two rewrites were mixed around a truncation

**Found by** an independent review of open files.

**How it showed.** A job wrote a file. Another mount truncated it to 0, and then rewrote it with `O_TRUNC`. The job wrote on, into the other's output.

**Cause.** The truncation gave the file no new birth, and neither did `O_TRUNC` of a file that was empty by then.

**Fix.** Every save that empties a file in place marks the other writers' records. A writer whose bytes were cut off, and who finds new ones, counts as replaced. If it finds none it goes on, so copytruncate still frees a log. See [rivals.md](../rivals.md).

**Cost.** A logger without `O_APPEND` takes one more commit after each rotation.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, the stories "a rewrite after a truncation" and "copytruncate".
