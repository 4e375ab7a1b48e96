# Without a terminal, commands went on where they would have asked

**How it showed.** `trash empty $id` with no id discarded everybody's trash. `restore` took a file that had just moved in, and exited 0.

**Cause.** The guard was a question, and no terminal meant no question.

**Fix.** [One rule](../unsafe-defaults.md): a flag must name it. That also covers `get -r` into an earlier copy, and an empty stream over a file.

**Test.** `cli/testdata/consent.txt` and `versions.txt`.
