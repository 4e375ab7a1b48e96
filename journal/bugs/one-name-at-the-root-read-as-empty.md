# One name at a mount's root read as empty

**Found by** an independent test of 2802e2b1, of what the documents admit.

**How it showed.** A file called `.go-fuse-epoll-hack` had the size 0 there.

**Cause.** The FUSE library answers for that name itself, for a probe that the mount makes once.

**Mend.** After the probe, such a request passes the library under another number than the root's.

**Test.** `mount.TestTheNameOfTheLibrarysProbeIsLikeAnyOther`.
