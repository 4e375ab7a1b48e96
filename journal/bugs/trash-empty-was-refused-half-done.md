# `trash empty` ended in a refusal, without a word of what it had discarded

**How it showed.** A project's admin could see an item of another project. `trash empty` discarded 20 items for good, and exited with 9, which says that nothing happened. It and `trash restore` could exit with 7 half done, too.

**Cause.** Both make many writes, and returned the first error as it was. That error also cancelled the writes under way, whose outcomes were then unknown.

**Fix.** A failure starts no more writes, and cancels none. The command says how many items are done, and exits with 8 if it was cut off after some.

**Test.** `cli/testdata/empty_says_what_is_gone.txt`, and `exit_codes.txt` for a command that is cut off.

**Cost.** None.
