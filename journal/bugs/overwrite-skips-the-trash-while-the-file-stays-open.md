# An overwrite skipped the trash while another descriptor was open

**Found by** an independent test of mounts.

**How it showed.** One program wrote a file, and another opened it and overwrote it in place. The first output was not in the trash, if a third descriptor on that mount had stayed open.

**Cause.** All descriptors share one handle, which asked for the trash only once.

**Fix.** Each descriptor's first change asks for it again (`mount/role.go`).

**Cost.** The trash gets as many items as it would without the idle descriptor.

**Test.** `mount.TestWhatAnEarlierOpenWroteGoesToTheTrashThoughTheFileStayedOpen`.
