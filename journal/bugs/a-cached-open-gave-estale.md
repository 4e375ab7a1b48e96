# With --cache, an open by path gave ESTALE

**How it showed.** The outside check saw it while others removed, created and replaced one name.

**Cause.** The kernel repeats an open once. The mount forgot that it was on the second attempt when a lookup found nothing, though the kernel then
looks once more, and may find a new file.

**Fix.** The mount remembers it over one such lookup, for as long as the thread is in the same system call. Where it may not see its callers, it still
forgets, since the alternative is a stale open.

**Test.** `mount.TestWithACacheAnOpenOfANameThatOthersKeepReplacingSucceeds`.

**Cost.** Nothing that we know of.
