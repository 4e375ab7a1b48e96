# One mount had two copies of an open file

**Found by** an independent test of 2802e2b1, of the mount.

**How it showed.** Two programs on one mount had a queue open, one from before and one from after another machine rewrote it. The first locked it, wrote a line, and appended another by name. Every call succeeded, and the appended line was lost.
Two loggers wrote 1, 2 and 3 after a `copytruncate`, and the log had 1, 3, 2.

**Cause.** An open after another client's emptying makes a second `openFile`. A lock, an append or a restore then took the first to the same content, and nothing joined them. Each had its own size and unsaved writes.

**Mend.** Two files that reach one content are made one: see [the decision](../one-open-file.md).

**Tests.** "a lock beside a later descriptor" and "two loggers after copytruncate" in `mount.TestTheLastToEmptyAFileOwnsIt`. Every story now asserts that a content has one `openFile`, after each open, lock, sync and close.
