# Threads outside the mount's PID namespace share one retry of an open

**Open.**

**How it showed.** Eight threads appended to and rotated two logs without pause, with their ids set to 0, which is how Linux shows a caller outside the mount's PID namespace.
With `--cache`, about one open in ten failed with `ESTALE`. Without it, one of several thousand did. With their real ids none failed. Nothing is lost, and the open can be repeated.

**Cause.** Linux tries an open twice, so the mount spares the second attempt its check, and knows that attempt by its thread (`mount/recheck.go`).
These threads all have one record. Another's open removes it, and the second attempt is then checked, and refused if the file has changed again.

**Argued, not built.** A request tells nothing else of its caller. To spare every such open would give stale bytes, and a record for each node would let one thread's retry spare another's first attempt.

**To avoid it,** run the mount in the outermost PID namespace of its programs.

**Test.** `mount.TestWithACacheAnOpenFromAnotherNamespaceSucceedsBesideAnother`, which is expected to fail.
