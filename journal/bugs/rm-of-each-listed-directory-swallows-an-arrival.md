# `find | xargs -n 1 rm -r` took an arrival

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** A result was moved into a later directory while the first was being removed. Both exited 0, and the file was only in the trash.

**Cause.** The listing of the parent counted only if an ancestor had made it.

**Fix.** An `rm` that `xargs` has started also goes on with an earlier command's listing. To let every `rm` do so was rejected: after any `ls`, two removals by name would be one delete. So `for d in $(ls)` is still guarded only within each `rm`.

**Test.** The case with `xargs -I` in `mount.TestADeleteThatIsUnderWayLeavesWhatIsMovedIn`.

**Cost.** None is known.
