# A mount that stopped unmounted its successor

**How it showed.** After `umount -l` and a new mount on the directory, `SIGTERM` to the old process took the new mount away, and jobs wrote to the
local disk.

**Cause.** `Stop` unmounted by path.

**Fix.** It first checks that the directory shows its own device. If not, it unmounts nothing, and ends when the kernel lets go of it.

**Test.** `mount.TestAMountThatStopsUnmountsOnlyItself`.

**Cost.** A mount that another covers goes on running until it is unmounted, and logs that.
