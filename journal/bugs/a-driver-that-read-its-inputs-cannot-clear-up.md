# A driver that had read its inputs could not clear up

**Found by** an independent test of the fixes to deletes. It was a regression of [the guard for moves by copying](mv-to-another-mount-swallows-an-arrival.md).

**How it showed.** A driver read each file of a task's directory, waited by `stat` for a marker that a worker moved in, and called `rmtree`. That gave `EBUSY`.

**Cause.** To read every file once passed for a copy, behind which the marker had arrived.

**Fix.** No copy asks for a name that it was never shown. If the last file that the thread looked up before its second listing is such an arrival, it may remove that.

**Rejected.** To count any `stat`: `shutil.move` makes one after each file's copy, and would take what had replaced that file. To note every lookup: that is the mount's busiest call.

**Test.** Two stories of `mount.TestProgramsRemoveTheArrivalsThatTheyMeanTo`, which have `stat`.

**Left.** A result that came with the marker, and that the driver has not opened, is still refused. Those are [the calls of a move](../arrivals.md#the-same-calls).
