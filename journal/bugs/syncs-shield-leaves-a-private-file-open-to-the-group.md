# A file of a private directory was left open to a group

**Found by** an independent test of the mends of `sync`.

**How it showed.** A directory of mode 700 was synced into one of mode 770. Its files got mode 604 and their owner's group, so the directory's group read them.

**Cause.** The shield was a set of bits, as if a directory and its files had one group.

**Fix.** A shield says who could reach the source: anybody, one group, or only the owner. A copy keeps rights for no other group.

**Test.** `TestASyncShutsACopyToThoseWhoCannotReachItsSource`, in `internal/frontend/mirror/clustertest`.

**Cost.** None.
