# An append in the commit of a rewrite was overwritten without a trace

**How it showed.** A writer saved a small file whole, and another's append landed behind that in the same commit. The writer's next save overwrote the append, and nothing went to the trash.

**Cause.** A put returns no fingerprint, so the next patch asked only whether the file had changed after the put's version. It had changed in that version.

**Fix.** A patch of a file that was attached in this commit waits for the next: see [exact-versions.md](../exact-versions.md). A fingerprint in a put's answer would have
told a token that may only write too much.

**Test.** `clustertest.TestAnAppendInTheCommitOfARewriteIsNotOverwrittenWithoutATrace` and `TestAnAppendInTheVersionOfAReplacingSaveIsNotOverwrittenUnseen`.

**Cost.** Such an append takes one commit more.
